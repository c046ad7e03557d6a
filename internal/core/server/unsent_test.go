package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
)

func TestNoRebuildForgetsAHoleInAPhonesCounters(t *testing.T) {
	s, author := siteThatLostAPhone(t)
	s.meetPhones()
	s.writeScans(32)
	s.syncAll()
	for _, counter := range []uint32{1, 3} {
		e := event.Event{
			ID: event.ID{Phone: roster.IDOf(author.Key()), Boot: 1, Counter: counter}, Time: s.now.Wall, Kind: "note",
			Entities: []event.Entity{inpatient}, Body: []byte(`{}`),
		}
		s.receiveFromHolder(stretch.Sign(s.root.Key(), author, event.Hash{}, []event.Event{e}).Pack())
	}
	check(t, s.server.WriteOffPhone("lost", true))
	s.syncAll()
	doubts := len(must(s.server.Chart(inpatient)()).Standing.Silences)

	s.replace()
	s.connect(s.phones...)
	vouched := 0
	for range 100 {
		for s.step() {
			chart := must(s.server.Chart(inpatient)())
			if chart.Standing.State == server.Rebuilding || s.server.Status().State != server.Rebuilding {
				continue
			}
			if vouched++; !chart.Unsent || len(chart.Standing.Silences) < doubts {
				t.Fatalf("the chart is marked: %v, and has %d of %d doubts of its doses", chart.Unsent, len(chart.Standing.Silences), doubts)
			}
		}
		s.now.Mono += 100 * time.Millisecond
		s.now.Wall += 100
	}
	if vouched == 0 {
		t.Error("the chart was never given before the rebuild had ended")
	}
}
