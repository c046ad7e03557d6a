package acts

import (
	"slices"
	"testing"

	"lifeboat/internal/core/server/known/history/historytest"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/run"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store/storetest"
)

func TestAWriteOffStandsWhileItsPageLacksEntriesThatWereNotKnownOfThen(t *testing.T) {
	h := historytest.New(t, "ann")
	entries := h.Stamp(8)
	gap := event.Spans{entries[2].Position.Span()}.FromStart()
	storetest.Must(t, h.Roster.Append(h.Roster.Highest(), h.Signer().Secret, roster.Change{WriteOff: &roster.WriteOff{Gap: gap}}))
	allSafe := func(event.Spans) event.Spans { return nil }

	h.Hold(h.Seal(entries[:3], run.Whole))
	h.Hold(h.Seal(entries, run.Index))
	if found := new(Found).Take(foundEvery, h.History, allSafe); len(found) > 0 {
		t.Errorf("the write-off of %v ends, and the page lacks five entries", found)
	}
	h.Hold(h.Seal(entries, run.Whole))
	if found := new(Found).Take(foundEvery, h.History, allSafe); !slices.Equal(found, gap) {
		t.Errorf("with all of the page, the write-off of %v ends", found)
	}
}
