package sim_test

import (
	"testing"

	"lifeboat/internal/harness/sim"
)

// BenchmarkDrawnSchedules gives the time that a soak takes for each schedule.
func BenchmarkDrawnSchedules(b *testing.B) {
	for seed := uint64(1); b.Loop(); seed++ {
		if _, err := sim.Play(sim.Draw(seed), nil); err != nil {
			b.Fatal(err)
		}
	}
}
