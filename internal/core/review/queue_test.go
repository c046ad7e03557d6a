package review

import (
	"slices"
	"testing"

	"lifeboat/internal/core/history/historytest"
	"lifeboat/internal/format/run"
	"lifeboat/internal/model/event"
)

func TestAPhonesOwnWritesAreHeldUntilTheyAreInTheHistory(t *testing.T) {
	h := historytest.New(t, "ann", "bob")
	own := h.Site.Write(0, "hers")
	other := h.Site.Write(1, "in another's name")
	OpenQueue(h.History, h.Store).HoldWrites(own.ID.Phone, []event.Event{own, other})

	q := OpenQueue(h.History, h.Store) // as after a restart
	if ids := q.TakeUnlisted(); !slices.Equal(ids, []event.ID{own.ID}) || len(q.Events()) != 1 {
		t.Fatalf("%v are held", ids)
	}
	if again := q.TakeUnlisted(); again != nil {
		t.Errorf("%v would be put on the roster twice", again)
	}
	h.Hold(h.Site.Stamp(own).Only(run.Whole))
	if events := q.Events(); len(events) > 0 {
		t.Errorf("%d events are still listed", len(events))
	}
}
