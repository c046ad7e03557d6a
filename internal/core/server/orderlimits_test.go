package server_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
)

// In each of these stories no rule can know the true order, so the chart must say that it is in doubt.

func (s *site) expectAlert(kind string) {
	s.t.Helper()
	if alerts := s.patient().Alerts; !slices.ContainsFunc(alerts, func(a record.Alert) bool { return a.Kind == kind }) {
		s.t.Errorf("no alert is of the kind %s: %v", kind, alerts)
	}
}

func TestAWriteThatIsListedBeforeAnotherLeadersSafeOneRaisesAnAlert(t *testing.T) {
	s, phones := working(t, "n1", "n2", "n3", "d1", "d2", "d3", "d4")
	night, day := phones[:3:3], phones[3:]
	saveAmong := func(shift []handset, key string, systolic int) {
		s.wake(shift...)
		s.run(3 * time.Second)
		must(s.server.Submit(key, pressure(systolic)))
		s.run(3 * time.Second)
		s.expectAllSafe()
		s.putAway(shift...)
	}
	s.putAway(phones...)
	older, events := s.server, s.server.Status().Events
	s.replace()
	saveAmong(day, "earlier", 125)
	s.server = older
	saveAmong(night, "later", 70)
	s.run(time.Minute)
	s.wake(phones...)
	s.run(10 * time.Second)
	s.expect(server.Whole, events+2)
	s.expectAlert(record.AlertOrder)
}

// triageBy is a first write of a boot, made with no server.
func (s *site) triageBy(h handset, boot uint64, ago time.Duration, category string) event.Event {
	w := outsideTriage(category)
	return event.Event{
		ID: event.ID{Phone: h.Status().Self.Phone, Boot: boot, Counter: 1}, Time: s.now.Wall - ago.Milliseconds(),
		Kind: w.Kind, Entities: w.Entities, Body: w.Body, Fields: w.Fields().WithCircumstances(event.NoServer),
	}
}

func TestAClonesWriteThatItsSlowClockListsFirstRaisesAnAlert(t *testing.T) {
	s, phones := working(t, "a", "b", "c", "cloned")
	cloned := phones[3]
	for _, e := range []event.Event{s.triageBy(cloned, 1, 0, "green"), s.triageBy(cloned, 2, time.Hour, "red")} {
		check(t, s.server.ReceiveWrites(cloned.Key(), []event.Event{e}, &server.ReceivedWrites{}))
		s.run(5 * time.Second)
	}
	if history := s.history(); !strings.Contains(history[len(history)-1], "green") {
		t.Fatalf("the slow clock has moved nothing: %q", history)
	}
	s.expectAlert(record.AlertTriage)
	if category := s.patient().Triage.Category; category != "red" {
		t.Errorf("the chart shows %s, and not the worse of the two", category)
	}
}

func TestAChartIsMarkedWhileTheRecordThatOrdersTwoOthersIsLost(t *testing.T) {
	s, phones := working(t, "a", "b", "c")
	first, between, last := s.triageBy(phones[0], 1, 3*time.Minute, "green"), s.triageBy(phones[1], 1, 0, "yellow"), s.triageBy(phones[2], 1, time.Minute, "red")
	last.Fields = last.Fields.WithEdges([]event.ID{between.ID}, nil)
	check(t, s.server.ReceiveWrites(phones[2].Key(), []event.Event{last}, &server.ReceivedWrites{}))
	check(t, s.server.ReceiveWrites(phones[0].Key(), []event.Event{first}, &server.ReceivedWrites{}))
	s.run(5 * time.Second)
	s.expectException("1 records that others name")
	if chart := must(s.server.Chart(last.Entities[0])()); !chart.MayLack && chart.Standing.Missing == 0 {
		t.Errorf("the chart is plainly %s", chart.Standing.State)
	}
	s.expectAlert(record.AlertTriage)
}
