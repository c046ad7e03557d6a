package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/wire"
)

// Two writes are stamped, and the power fails before either has its receipt. The restarted server gives the second
// its receipt, and is destroyed. Nothing is lost, so the first's position must not be missing for ever.
func TestARestartedServerNamesWhatItStampedBefore(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 3)...)
	s.write(3)
	s.syncAll()
	s.passes = func(m wire.Message) bool {
		_, runs := m.(*wire.Runs)
		return !runs
	}
	s.write(2)
	s.run(100 * time.Millisecond)
	s.restart()
	s.passes = func(m wire.Message) bool {
		runs, ok := m.(*wire.Runs)
		return !ok || len(runs.Receipt) > 0
	}
	s.connect(s.phones[1])
	s.run(3 * time.Second)
	if s.phones[1].Status().Stamped != 1 {
		t.Fatal("the second write has no receipt")
	}
	s.passes = nil
	s.replace()
	s.connect(s.phones...)
	s.run(10 * time.Second)
	s.expect(server.Whole, 5)
}
