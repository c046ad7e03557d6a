package drill_test

import (
	"path/filepath"
	"slices"
	"testing"

	"lifeboat/internal/harness/drill"
)

// A timedWrite is a line of a drill's history. A state that never came has no time.
type timedWrite struct {
	Phone         int
	T             float64
	Stamped, Safe *float64
}

// The wait is counted in the site's own round trips, which slow down with the machine. So it finds a site that goes on stamping
// while it waits for its frozen phones, and not a busy machine. The simulator's pocketed-keepers.txt holds the deadline in seconds.
func TestWritesBecomeSafeWhileOtherPhonesAreFrozen(t *testing.T) {
	t.Parallel()
	const freezeS = 12
	s := small(t, `"writes_per_s": 60, "run_s": 20, "phones": {"count": 12, "wards": 2},`,
		`{"at_s": 0, "do": "phone_frozen", "phones": "0-11/2", "for_s": 12}`)
	dir := t.TempDir()
	report := pass(t, drill.Options{Scenario: s, Out: dir})
	others := slices.DeleteFunc(readLines[timedWrite](t, filepath.Join(dir, "history.jsonl")), func(w timedWrite) bool {
		return w.Phone%2 == 0 || w.T < 0 || w.T >= freezeS
	})
	if report.FrozenSamples < 100 || report.FrozenSamples > len(others) || report.FrozenSafeP99Ms == 0 {
		t.Errorf("the others' %d writes were not timed:\n%v", len(others), report)
	}
	for _, w := range others {
		if w.Safe == nil {
			t.Fatalf("the write of t=%v was never safe:\n%v", w.T, report)
		}
		if trips := roundTrips(others, w.T, *w.Safe); trips > freezeS/2/shortestTripS {
			t.Fatalf("the write of t=%v waited for the frozen phones, while %v round trips were made:\n%v", w.T, trips, report)
		}
	}
}

// shortestTripS keeps a quick machine from counting more than ten round trips a second.
const shortestTripS = 0.1

// roundTrips counts the writes that were made and stamped, one after another, between two times.
func roundTrips(writes []timedWrite, from, to float64) (trips float64) {
	for _, w := range writes {
		if w.T >= from && w.Stamped != nil && *w.Stamped <= to {
			from = max(from+shortestTripS, *w.Stamped)
			trips++
		}
	}
	return trips
}
