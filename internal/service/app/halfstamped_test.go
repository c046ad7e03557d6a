package app

import (
	"slices"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// An app has two of a colleague's records from a hub, and a short-lived server gives it the stamp of only the later.
func TestAPostIsListedBeforeItsAuthorsLaterStampedWrite(t *testing.T) {
	inWard(t, func(t *testing.T, w *darkWard) {
		next := w.bea.lockedChart(Query{Key: "P-1", Lines: 10}).Timeline[1].Position
		next.Seq++
		w.loseServer()
		w.amal.write("P-1", "note", `"body":{"text":"comfortable"}`)
		w.amal.write("P-1", "note", `"body":{"text":"in pain"}`)
		w.work(20 * time.Second)
		stamped := event.Entry{Event: w.amal.outbox()[1].Event, Position: next, Counts: []uint32{3}, Stamped: now() / 1000}
		w.bea.report(phone.Output{Charts: []phone.Chart{{Chart: wire.Chart{Entity: patient("P-1"), Recent: 1}, Entries: []event.Entry{stamped}}}})
		var counters []uint32
		for _, r := range w.bea.lockedChart(Query{Key: "P-1", Lines: 10}).Timeline {
			counters = append(counters, r.ID.Counter)
		}
		if len(counters) != 4 || !slices.IsSorted(counters) {
			t.Errorf("her writes are listed as %v", counters)
		}
	})
}
