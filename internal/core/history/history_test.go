package history_test

import (
	"testing"

	"lifeboat/internal/core/history/historytest"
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
