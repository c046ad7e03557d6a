package sim_test

import (
	"fmt"
	"strings"
	"testing"

	"lifeboat/internal/harness/sim"
)

func TestDrawnSchedulesWithHolders(t *testing.T) {
	for seed := uint64(sim.FirstWithHolders); seed < sim.FirstWithHolders+120; seed++ {
		if story := sim.Draw(seed); strings.Contains(story, "role=holder") {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				if _, err := sim.Play(story, nil); err != nil {
					t.Fatalf("%v\nsee it with: go run ./internal/harness/sim/soak -shrink %d", err, seed)
				}
			})
		}
	}
}
