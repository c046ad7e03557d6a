package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/store/memstore"
)

// The thief may destroy the server that he copied, so the phones must know of his.
func TestAReplacementKnowsOfASpareThatCopiedTheDeadServer(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 3)...)
	s.write(10)
	identity := must(trust.NewServer(s.root, "test", 0, s.random))
	spare := must(phone.OpenMirror(memstore.New(), identity, s.random))
	s.connect(spare)
	s.run(time.Second)
	if !s.server.CopiedBy(identity.Cert.Key) {
		t.Fatal("the spare is not copying")
	}
	s.replace()
	s.connect(s.phones...)
	s.run(3 * time.Second)
	if servers := s.server.Roster().Servers(); len(servers) != 3 || servers[1].Key != identity.Cert.Key || servers[1].Time == 0 {
		t.Errorf("the replacement knows of %v", servers)
	}
}

// Whoever takes a lost site's place revokes its server once the kept mirror is copying and the rebuild is over.
func TestAMirrorIsNotCopyingUntilTheRebuildKnowsWhatItHolds(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 4)...)
	identity := must(trust.NewServer(s.root, "test", 0, s.random))
	mirror := must(phone.OpenMirror(memstore.New(), identity, s.random))
	survivor := s.phones[3]
	s.connect(mirror)
	s.write(4)
	s.syncAll()
	s.unplug(survivor)
	s.write(3)
	s.run(time.Second)
	s.replace()
	s.connect(survivor)
	s.run(10 * time.Second)
	for _, lost := range s.phones[:3] {
		check(t, s.server.RevokeSeized([]event.PhoneID{lost.Status().Self.Phone}, s.server.Time()))
	}
	s.run(10 * time.Second)
	s.expect(server.Whole, 4)
	s.passes = func(wire.Message) bool {
		if status := s.server.Status(); s.server.CopiedBy(identity.Cert.Key) && status.State != server.Rebuilding && status.Events != 7 {
			t.Fatalf("the mirror is copying, and the server is %s with %d records", status.State, status.Events)
		}
		return true
	}
	s.connect(mirror)
	s.run(5 * time.Second)
	if events := s.server.Status().Events; events != 7 || !s.server.CopiedBy(identity.Cert.Key) {
		t.Errorf("in the end it has %d records", events)
	}
}
