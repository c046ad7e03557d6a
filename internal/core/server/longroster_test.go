package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/wire"
)

// On a shared channel, a message of a megabyte from each of many phones means that none arrives.
func TestALongRosterComesInSmallBatchesOnOneConnection(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 3)...)
	s.write(9)
	for range 600 {
		s.restart()
		s.now.Mono, s.now.Wall = s.now.Mono+2*time.Second, s.now.Wall+2000
		s.server.Drain(s.serverNow())
	}
	s.connect(s.phones...)
	s.syncAll()
	var batches []int
	s.passes = func(m wire.Message) bool {
		if sent, ok := m.(*wire.Roster); ok && s.server.Term() == 0 {
			batches = append(batches, len(sent.Pieces))
		}
		return true
	}
	s.replace()
	s.connect(s.phones...)
	s.run(3 * time.Second)
	if s.expect(server.Whole, 9); len(batches) != 3 {
		t.Errorf("600 terms came in batches of %v", batches)
	}
}
