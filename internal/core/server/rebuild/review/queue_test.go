package review

import (
	"slices"
	"testing"

	"lifeboat/internal/core/server/known/history/historytest"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/run"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store/memstore"
)

func TestAPhonesOwnWritesAreHeldUntilTheyAreInTheHistory(t *testing.T) {
	h := historytest.New(t, "ann", "bob")
	own := h.Site.Write(0, "hers")
	OpenQueue(h.History, h.Store).HoldAll([]event.Event{own})

	q := OpenQueue(h.History, h.Store) // as after a restart
	if ids := q.TakeUnlisted(nil); !slices.Equal(ids, []event.ID{own.ID}) || len(q.Events()) != 1 {
		t.Fatalf("%v are held", ids)
	}
	if again := q.TakeUnlisted(nil); again != nil {
		t.Errorf("%v would be put on the roster twice", again)
	}
	h.Hold(h.Site.Stamp(own).Only(run.Whole))
	if events := q.Events(); len(events) > 0 {
		t.Errorf("%d events are still listed", len(events))
	}
}

func TestTheChartsOfWhatAnEarlierReleaseListedAreNamedForAReplacement(t *testing.T) {
	h := historytest.New(t, "ann")
	dose, keys := h.Site.Write(0, "held"), KeyRing{{1}}
	OpenQueue(h.History, h.Store).HoldAll([]event.Event{dose})
	h.Site.Change(roster.Change{Review: &roster.Review{Events: []event.ID{dose.ID}}})

	q := OpenQueue(h.History, h.Store) // as after the upgrade
	ids := q.TakeUnlisted(keys)
	h.Site.Change(roster.Change{Review: &roster.Review{Events: ids}, HeldCharts: q.SealCharts(ids, 1, keys)})
	if marked := OpenQueue(h.History, memstore.New()).Silences(2, keys); len(marked) != 1 || marked[0].Held != dose.Entities[0] {
		t.Errorf("a replacement marks %v", marked)
	}
	if again := OpenQueue(h.History, h.Store).TakeUnlisted(keys); again != nil {
		t.Errorf("after a restart %v would be listed again", again)
	}
	h.Site.Change(roster.Change{WriteOff: &roster.WriteOff{Line: dose.ID.Phone}})
	if again := OpenQueue(h.History, h.Store).TakeUnlisted(keys); again != nil {
		t.Errorf("%v would be listed again, though a write-off has ended its mark", again)
	}
}
