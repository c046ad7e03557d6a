package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/wire"
)

func siteOf600Terms(t *testing.T) *site {
	s := newSite(t, server.Config{}, make([]phone.Config, 3)...)
	s.write(9)
	for range 600 {
		s.restart()
		s.now.Mono, s.now.Wall = s.now.Mono+2*time.Second, s.now.Wall+2000
		s.server.Drain(s.serverNow())
	}
	s.connect(s.phones...)
	s.syncAll()
	return s
}

// On a shared channel, a message of a megabyte from each of many phones means that none arrives.
func TestALongRosterComesInSmallBatchesAndTheFirstTermWaitsForThemAll(t *testing.T) {
	s := siteOf600Terms(t)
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

	sent := 0
	s.passes = func(m wire.Message) bool {
		if _, ok := m.(*wire.Roster); ok {
			sent++
			return sent == 1
		}
		return true
	}
	s.replace()
	s.connect(s.phones...)
	if s.run(5 * time.Second); s.server.Term() != 0 {
		t.Error("a term was opened on the first batch, while the rest were slow to come")
	}
}
