package app

import (
	"slices"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// listHalfStamped gives the notes' order. An app has two of a colleague's records from a hub, and a short-lived server gives it the stamp of only the later.
func listHalfStamped(t *testing.T, restart bool) (notes []string) {
	inWard(t, func(_ *testing.T, w *darkWard) {
		next := w.bea.lockedChart(Query{Key: "P-1", Lines: 10}).Timeline[1].Position
		next.Seq++
		w.loseServer()
		w.amal.write("P-1", "note", `"body":{"text":"comfortable"}`)
		if restart {
			w.reopen(&w.amal)
		}
		w.amal.write("P-1", "note", `"body":{"text":"in pain"}`)
		w.work(20 * time.Second)
		stamped := event.Entry{Event: w.amal.outbox()[1].Event, Position: next, Counts: []uint32{3}, Stamped: now() / 1000}
		w.bea.report(phone.Output{Charts: []phone.Chart{{Chart: wire.Chart{Entity: patient("P-1"), Recent: 1}, Entries: []event.Entry{stamped}}}})
		for _, r := range w.bea.lockedChart(Query{Key: "P-1", Lines: 10}).Timeline[2:] {
			notes = append(notes, r.Field("text"))
		}
	})
	return notes
}

func TestAPostIsListedBeforeItsAuthorsLaterStampedWrite(t *testing.T) {
	for _, restart := range []bool{false, true} {
		if got := listHalfStamped(t, restart); !slices.Equal(got, []string{"comfortable", "in pain"}) {
			t.Errorf("with a restart between them: %v; her notes are listed as %q", restart, got)
		}
	}
}
