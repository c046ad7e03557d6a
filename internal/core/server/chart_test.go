package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

func TestAChartOnItsWayIsNotSentAgain(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 3)...)
	s.write(2000)
	s.syncAll()
	cost := func(keys ...string) int {
		before := s.bytes
		for _, key := range keys {
			s.phones[0].Ask(&wire.AskChart{Entity: event.Entity{Type: "patient", Key: key}})
		}
		s.run(100 * time.Millisecond)
		return s.bytes - before
	}
	once := cost("P-1")
	if again := cost("P-1", "P-1", "P-1"); again < once/2 || again > once*3/2 {
		t.Errorf("a chart took %d bytes, and %d when asked for three times", once, again)
	}
	if two := cost("P-1", "P-2"); two < once*3/2 {
		t.Errorf("a chart took %d bytes, and two took %d", once, two)
	}
}
