package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/core/server/stamping/sequencer"
	"lifeboat/internal/model/event"
)

// submitUndated stamps an outside write as 0.5.0 did, with no word of how far its server knew the history to have come.
func (s *site) submitUndated(key string, w event.Write) {
	e := sequencer.KeyedEvent(key, w)
	e.Time = s.serverNow().Wall
	must(s.server.Import(e, 0))
	s.run(time.Second)
}

func TestStoredOutsideWritesThatOnlyClocksOrderRaiseAnAlert(t *testing.T) {
	for kind, writes := range map[string][2]event.Write{"triage": {triage("green"), triage("red")}, "order": {pressure(125), pressure(70)}} {
		for _, heard := range []bool{false, true} {
			s, phones := working(t, "n1", "n2", "n3", "d1", "d2", "d3", "d4")
			night, day := phones[:3:3], phones[3:]
			s.putAway(phones...)
			s.restart()
			s.wake(night...)
			s.run(3 * time.Second)
			s.submitUndated("first", writes[0])
			s.putAway(night...)

			s.replace()
			s.run(10 * time.Second)
			if heard {
				s.wake(night...)
			}
			s.wake(day...)
			s.run(3 * time.Second)
			s.submitUndated("second", writes[1])
			s.putAway(phones...)
			s.restart()
			s.wake(phones...)
			s.run(5 * time.Second)

			alerts := s.patient().Alerts
			if heard && len(alerts) > 0 || !heard && (len(alerts) != 1 || alerts[0].Kind != kind) {
				t.Errorf("%s, where the replacement had heard of the other's term (%v): %+v", kind, heard, alerts)
			}
		}
	}
}
