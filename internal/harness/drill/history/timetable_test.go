package history

import (
	"testing"

	"lifeboat/internal/harness/drill/scenario"
	"lifeboat/internal/harness/drill/workload"
)

// longestGap is the most hours between two syncs, in a history of evenly spaced writes by 180 phones.
func longestGap(t *testing.T, text string, writes int, hours float64) (gap float64) {
	s, err := scenario.Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	p := &past{Plan: Plan{Scenario: s, Writes: writes, From: -hours * 3600, Say: t.Logf}}
	p.founders = 180
	s.Phones.Count = 180
	const sampleHours = 100
	p.Source = func(yield func(workload.Event, error) bool) {
		for i := range writes {
			after := hours * float64(i) / float64(writes)
			if after > sampleHours || !yield(workload.Event{Phone: i % 180, T: p.From + after*3600}, nil) {
				return
			}
		}
	}
	rounds := make(chan round)
	go p.cut(t.Context(), rounds)
	last := p.From
	for r := range rounds {
		if r.sync {
			gap = max(gap, (r.end-last)/3600)
			last = r.end
		}
	}
	return max(gap, -last/3600)
}

func TestPhonesSyncSeveralTimesInEachShiftHoweverLongOrQuietTheHistory(t *testing.T) {
	const shifts = `{"shifts": [{"phones": "0-9", "start_hour": 7, "off_shift": "away"}]}`
	for _, c := range []struct {
		scenario     string
		writes       int
		hours, limit float64
	}{
		{shifts, 16_800_000, 1008, 3.5}, {`{}`, 16_800_000, 1008, 7}, {shifts, 2_400_000, 144, 3.5}, {shifts, 10, 72, 3.5},
	} {
		if gap := longestGap(t, c.scenario, c.writes, c.hours); gap > c.limit+0.01 {
			t.Errorf("%+v: %.1f hours pass with no sync", c, gap)
		}
	}
}
