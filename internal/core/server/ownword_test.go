package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/format/checkpoint"
	"lifeboat/internal/harness/knownbug"
	"lifeboat/internal/model/event"
)

func TestAServersRevocationAllowsNoPositionOnItsOwnWord(t *testing.T) {
	s, phones := working(t, "a", "b", "c", "carrier")
	thief, disk := s.cfg.Identity, phones[3].disk
	invented := event.Span{Term: s.server.Term(), From: 2, To: 100}
	claim := checkpoint.Checkpoint{Name: checkpoint.Name{Term: invented.Term, Serial: 1000}, Covers: event.Spans{invented}.FromStart(), Events: 100}
	s.putAway(phones...)
	checkpoint.Open(disk).Keep(checkpoint.NewIssue(claim, nil, thief))
	phones[3] = s.boot(disk)
	s.replace()
	s.wake(phones...)
	s.run(time.Minute)
	check(t, s.server.RevokeServer(s.root, thief.Cert.Key))
	allowed := !s.server.Roster().Void().Covers(invented)
	if missing := s.server.Status().Missing; allowed && missing != invented.Len() {
		t.Fatalf("the positions are allowed, and %d are said to be missing", missing)
	}
	knownbug.Expect(t, "K17", !allowed, "the stolen key can still fill %v", invented)
}
