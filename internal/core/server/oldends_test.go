package server_test

import (
	"fmt"
	"testing"
	"time"

	"lifeboat/internal/model/event"
)

func TestAnOlderLeadersReadingIsInDoubtThoughTheNewerHasRestartedOften(t *testing.T) {
	s, phones := working(t, "n1", "n2", "n3", "d1", "d2", "d3", "d4")
	night, day := phones[:3:3], phones[3:]
	saveAmong := func(shift []handset, key string, w event.Write) {
		s.wake(shift...)
		s.run(3 * time.Second)
		must(s.server.Submit(key, w))
		s.run(3 * time.Second)
		s.expectAllSafe()
		s.putAway(shift...)
	}
	s.putAway(phones...)
	saveAmong(night, "unheard", pressure(70))
	s.replace()
	for n := range event.SeenTerms + 1 {
		saveAmong(day, fmt.Sprint("note ", n), clinical("note", `{}`, event.Entity{Type: "patient", Key: "P-2"}))
		s.restart()
	}
	saveAmong(day, "unaware", pressure(125))
	expectAlerts := func(when string, want int) {
		s.wake(phones...)
		s.run(10 * time.Second)
		if alerts := s.patient().Alerts; len(alerts) != want {
			t.Errorf("%s, the alerts are %v", when, alerts)
		}
		s.putAway(phones...)
	}
	expectAlerts("once the older leader's phones have come", 1)
	s.replace()
	expectAlerts("after a rebuild", 1)
	saveAmong(phones, "aware", pressure(120))
	expectAlerts("after a new reading", 0)
}
