package stage

import (
	"testing"

	"lifeboat/internal/harness/drill/scenario"
)

func TestEveryStepCanBeDone(t *testing.T) {
	for _, action := range scenario.Actions {
		if actions[action] == nil {
			t.Errorf("a scenario may say %s, and the stage cannot do it", action)
		}
	}
}
