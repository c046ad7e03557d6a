package app

import (
	"slices"
	"testing"
	"testing/synctest"

	"lifeboat/internal/format/census"
	"lifeboat/internal/model/event"
)

func TestAnAppDoesNotWaitForUsedBloodThatAnEarlyListLeavesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestSite(t, 64)
		a := s.enrol("nurse", "A")
		s.write(patient("P-1"), "register", `{"ward":"A","blood_group":"O-"}`)
		for _, key := range []string{"U-used", "U-kept"} {
			s.write(unit(key), "blood_receive", `{"group":"A+","product":"red_cells"}`)
		}
		a.use(listHolds, onScreen)
		must(a.host.Write(event.Write{Entities: []event.Entity{patient("P-1"), unit("U-used")}, Kind: "transfusion", Body: []byte(`{}`)}))
		a.use(listHolds, onScreen)
		last, asOf := a.files().List()
		if !slices.Contains(a.board.Lines[patient("P-1")].Given, unit("U-used")) {
			t.Fatal("the unit gives the patient no alert")
		}

		early := &census.List{Header: last.Header}
		early.Header.Held = event.Spans{{Term: last.Header.Edition.Term + 1, From: 1, To: 9}}
		early.Limits = &census.Limits{Judged: last.Header.Held.Union(early.Header.Held)}
		line, _ := last.Find(patient("P-1"))
		early.Lines = []census.Line{line}
		a.files().Adopt(early, asOf, "A", now())
		a.behind.listChanged()
		if lagging := a.lagging(); lagging[unit("U-used")] || !lagging[unit("U-kept")] {
			t.Errorf("it waits for %v, and should only for the unit that has left the stock unseen", lagging)
		}
	})
}
