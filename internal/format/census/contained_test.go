package census

import (
	"slices"
	"testing"

	"lifeboat/internal/model/event"
)

// brokenCare panics in every method, as its judge does.
type brokenCare struct{ Care }

func (brokenCare) NewJudge() Judge { return struct{ Judge }{} }

func TestAChartThatCannotBeJudgedIsInUseAndIsKeptWhole(t *testing.T) {
	care, bad := Contained{Care: brokenCare{}}, event.Entity{Type: "patient", Key: "P-1"}
	if use, err := care.NewJudge().Use(bad, History{}); err != nil || !slices.Equal(use.Charts, []event.Entity{bad}) {
		t.Errorf("its use is %v: %v", use, err)
	}
	if keep := care.Keep(bad, make([]event.Entry, 2), 0); !slices.Equal(keep, []bool{true, true}) {
		t.Errorf("it keeps %v", keep)
	}
}
