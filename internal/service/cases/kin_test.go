package cases

import (
	"testing"

	"lifeboat/internal/model/event"
)

// In a rebuild nearly every page brings the first record of some unit that a long chart names. If each counted as a new
// spelling, that chart would be folded again and again until the history was in.
func TestOnlyAnotherSpellingHasAChartFoldedAgain(t *testing.T) {
	unit, respelt := event.Entity{Type: "blood_unit", Key: "U-1"}, event.Entity{Type: "blood_unit", Key: "u1"}
	finding := func(found ...event.Entity) KinFinder {
		return func(event.Entity) ([]event.Entity, error) { return found, nil }
	}
	kin := NewKin(finding())
	kin.Of(unit)
	if grown, _ := kin.Grown(finding(unit)); grown {
		t.Error("the unit's own first record counts as a new spelling")
	}
	if grown, _ := kin.Grown(finding(unit, respelt)); !grown {
		t.Error("a new spelling was overlooked")
	}
}
