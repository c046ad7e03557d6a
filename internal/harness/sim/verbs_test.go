package sim

import (
	"slices"
	"testing"

	"lifeboat/internal/harness/drill/scenario"
)

// A fault that is added to the drill must be added to the simulator too, or excused here.
func TestTheSimulatorPlaysEveryFaultOfTheDrill(t *testing.T) {
	excused := []scenario.Action{
		scenario.PhoneFades, // the simulator has no airtime
		scenario.Partition,  // a story moves each side by a line of its own
	}
	for _, a := range scenario.Actions {
		played := phoneSteps[a] != nil || operatorSteps[a] != nil || serverSteps[a] != nil || siteSteps[a] != nil
		if played == slices.Contains(excused, a) {
			t.Errorf("%s must be either played or excused", a)
		}
	}
}
