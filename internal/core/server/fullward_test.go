package server_test

import (
	"fmt"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
)

// incompressibleNotes has a phone write some that do not compress.
func (s *site) incompressibleNotes(p *phone.Phone, n int) {
	for range n {
		noise := make([]byte, 200)
		must(s.random.Read(noise))
		must(p.Write(s.now, event.Write{Entities: []event.Entity{{Type: "patient", Key: "P-1"}}, Kind: "note", Body: fmt.Appendf(nil, `{"text":"%x"}`, noise)}))
	}
}

// The second ward's only phone is too small for the history, and its syncs leave it room for new writes.
func TestARestartLeavesASmallWardRoomForNewWrites(t *testing.T) {
	s := newSite(t, server.Config{PageSize: 64}, phone.Config{}, phone.Config{Budget: 400_000}, phone.Config{}, phone.Config{}, phone.Config{})
	check(t, s.server.Revoke("phone-3"))
	s.unplug(s.phones[3])
	s.phones = append(s.phones[:3], s.phones[4])
	for range 30 {
		s.incompressibleNotes(s.phones[0], 100)
		s.syncAll()
	}
	for range 12 {
		s.run(2 * time.Minute)
		s.syncAll()
	}
	s.expectAllSafe()

	s.restart()
	s.connect(s.phones...)
	s.run(20 * time.Second)
	s.putAway(handset{Phone: s.phones[2]})
	s.incompressibleNotes(s.phones[0], 60)
	s.run(30 * time.Second)
	if unsafe := s.server.Status().Unsafe; unsafe > 0 {
		t.Errorf("%d of 60 new writes are not safe, with three phones in reach", unsafe)
	}
}
