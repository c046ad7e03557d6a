package history_test

import (
	"testing"

	"lifeboat/internal/core/server/known/history/historytest"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/run"
	"lifeboat/internal/model/event"
)

func TestALatePositionRevealsTheGapBeforeIt(t *testing.T) {
	h := historytest.New(t, "ann")
	entries := h.Stamp(10)
	h.Hold(h.Seal(entries[7:], run.Whole))
	if missing, _ := h.Missing(); missing != 7 {
		t.Errorf("%d entries are missing, not 7", missing)
	}
}

func TestAClaimDoesNotExtendTheOpenTerm(t *testing.T) {
	h := historytest.New(t, "ann")
	h.Ledger.OpenTerm(h.Roster.Highest())
	h.Extend(event.Spans{{Term: h.Term(), From: 5, To: 9}})
	if len(h.Extent) > 0 {
		t.Errorf("the extent is %v, though the server has stamped nothing", h.Extent)
	}
}

func TestAnEarlierReleasesWriteOffCoversItsPhonesHoles(t *testing.T) {
	for _, old := range []bool{false, true} {
		h := historytest.New(t, "ann")
		skipped := h.Site.Write(0, "never stamped")
		h.Hold(h.Seal(h.Stamp(1), run.Whole))
		change := roster.Change{WriteOff: &roster.WriteOff{Line: skipped.ID.Phone}}
		if !old {
			change.Stamped = h.Extent
		}
		h.Site.Change(change)
		if unsent := h.Unsent(); unsent.WrittenOff.Has(skipped.ID) != old || unsent.Lost.Has(skipped.ID) == old {
			t.Errorf("an old write-off (%v) leaves %+v", old, unsent)
		}
	}
}
