package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/wire"
)

// A backup on a second device looks just like a restart, but its writes can be older than the first device's last word.
func TestANewBootIsUnheardUntilItsWritesAreIn(t *testing.T) {
	for writes, want := range []server.State{server.Whole, server.CaughtUp} {
		s := newSite(t, server.Config{}, phone.Config{}, phone.Config{}, phone.Config{})
		if err := s.stores[0].Sync(); err != nil {
			t.Fatal(err)
		}
		first := s.phones[0]
		s.phones[0] = must(phone.Open(s.stores[0].Clone(), phone.Config{Random: s.random}))
		s.phones = append(s.phones, first)
		s.write(writes)
		s.run(10 * time.Second)
		s.expect(server.Whole, 0)

		s.unplug(first)
		s.passes = func(m wire.Message) bool {
			_, asksForWrites := m.(*wire.AskOutbox)
			return !asksForWrites
		}
		s.connect(s.phones[0])
		s.run(200 * time.Millisecond)
		if status := s.expect(want, 0); len(status.Unheard) != writes {
			t.Errorf("with %d writes on their way, the unheard phones are %v", writes, status.Unheard)
		}

		s.passes = nil
		s.unplug(s.phones[0])
		s.connect(s.phones[0])
		s.run(time.Second)
		s.expect(server.Whole, writes)
	}
}
