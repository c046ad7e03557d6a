package charts

import (
	"testing"

	"lifeboat/internal/core/server/known/history/historytest"
	"lifeboat/internal/core/server/reading/report"
	"lifeboat/internal/format/census"
	"lifeboat/internal/format/run"
	"lifeboat/internal/model/event"
)

// spelling says whether keys have other spellings, and knows nothing else of care.
type spelling struct {
	census.Care
	varies bool
}

func (spelling) Kinship(entity event.Entity) event.Entity { return entity }
func (s spelling) HasSpellings(event.Entity) bool         { return s.varies }

func TestAChartsOwnCountsDoNotClearItsOtherSpellings(t *testing.T) {
	patient := event.Entity{Type: "patient", Key: "P-1"}
	h := historytest.New(t, "ann")
	entries := h.Stamp(3)
	entries[2].Counts = []uint32{2} // so the second, which is lost, has another key
	h.Hold(h.Seal(entries[:1], run.Whole))
	h.Hold(h.Seal(entries[2:], run.Whole))

	for varies, want := range map[bool]report.State{true: report.Gaps, false: report.Whole} {
		source := Source{History: h.History, Site: report.Standing{State: report.Gaps, Best: report.Whole}, Care: spelling{varies: varies}}
		read, err := source.Reader(patient, nil)()
		if err != nil || read.Standing.State != want || read.MayLack != varies {
			t.Errorf("with other spellings %v, the chart is %s, may lack: %v, %v", varies, read.Standing.State, read.MayLack, err)
		}
		if row, err := source.Standings().Of(patient); err != nil || row.Standing.State != want || row.MayLack != varies {
			t.Errorf("with other spellings %v, its row is %s, may lack: %v, %v", varies, row.Standing.State, row.MayLack, err)
		}
	}
}
