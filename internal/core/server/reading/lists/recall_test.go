package lists

import (
	"testing"

	"lifeboat/internal/clinic"
	"lifeboat/internal/core/server/known/history/historytest"
	"lifeboat/internal/core/server/reading/charts"
	"lifeboat/internal/format/run"
	"lifeboat/internal/model/event"
)

// The first ordinary list can come long after the last page, since it folds every chart.
func TestAChartIsRecalledWithNoSnapshotOnceEveryPageHasCome(t *testing.T) {
	h := historytest.New(t, "ann")
	older, newer := h.Seal(h.Stamp(10), run.Whole), h.Seal(h.Stamp(10), run.Whole)
	source := charts.Source{History: h.History, Care: clinic.Care{}}
	if h.Hold(newer); recallFrom(source) != nil {
		t.Fatal("charts are recalled while older entries are missing")
	}
	h.Hold(older)
	recall := recallFrom(source)
	if recall == nil {
		t.Fatal("no chart is recalled")
	}
	if _, forCare, err := recall(event.Entity{Type: "patient", Key: "P-new"}); !forCare || err != nil {
		t.Errorf("a new patient has all that care needs: %t, with %v", forCare, err)
	}
}
