package server_test

import (
	"slices"
	"testing"
	"time"

	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

func TestAServersRevocationAllowsNoPositionOnOnePhonesWord(t *testing.T) {
	s, phones := working(t, "a", "b", "c", "faulty")
	old := s.cfg.Identity.Cert.Key
	invented := event.Span{Term: s.server.Term(), From: 2, To: 100}
	s.replace()
	s.wake(phones...)
	for conn, p := range s.conns {
		if p == phones[3].Phone {
			var claim wire.Inventory
			claim.Holdings.Index = event.Spans{invented}
			s.server.Receive(s.serverNow(), conn, wire.Encode(&wire.Report{Term: s.server.Term(), Inventory: &claim}))
		}
	}
	s.putAway(phones[3])
	s.run(time.Minute)
	if missing := s.server.Status().Missing; missing != invented.Len() {
		t.Fatalf("the claim has made a gap of %d", missing)
	}
	check(t, s.server.RevokeServer(s.root, old))
	if void := s.server.Roster().Void(); !slices.Equal(void, event.Spans{{Term: invented.Term, From: 2, To: event.MaxSeq}}) {
		t.Errorf("%v are void", void)
	}
	s.expectException("99 entries that a revoked server stamped")
}
