package truth

import (
	"bytes"
	"slices"
	"testing"
)

func TestAWrongAnswerIsCaughtWhileASlipStands(t *testing.T) {
	// The second triage was meant for another patient, and is never corrected.
	story := Story{Seed: 1, Slips: true, Acts: []Act{
		{N: 1, Verb: Register, By: "A1", Band: "P1-1", Person: 1, Stay: 1, Arrives: true, Ward: "A", Bed: "1/1"},
		{N: 2, Verb: Triage, By: "A1", Band: "P1-1", Person: 1, Stay: 1, Ward: "A", What: "red", Mistake: true},
		{N: 3, Verb: Vitals, Done: 1, Typed: 1, By: "A1", Band: "P1-1", Person: 1, Stay: 1, Ward: "A", What: shocked},
		{N: 4, Verb: Order, Done: 1, Typed: 1, By: "A1", Band: "P1-1", Person: 1, Stay: 1, Ward: "A", What: "morphine", Shape: Scheduled, EveryH: 4},
	}}
	for _, c := range []struct{ view, right, wrong, caughtAs string }{
		{},
		{apiChart, `"category":"red"`, `"category":"green"`, typedChart + ": triage"},
		{apiChart, `"ward":"A"`, `"ward":"B"`, typedChart + ": ward"},
		{apiChart, `"due_at":180`, `"due_at":179`, typedChart + ": when a dose is due: scheduled"},
		{appBoard, `"flag"`, `"other"`, typedBoard + ": flag"},
	} {
		planted := func(view string, data []byte) []byte {
			if view != c.view {
				return data
			}
			return bytes.ReplaceAll(data, []byte(c.right), []byte(c.wrong))
		}
		var want, got []string
		if c.caughtAs != "" {
			want = []string{c.caughtAs}
		}
		for _, finding := range Play(t, []Story{story}, Options{fault: planted}).Findings {
			got = append(got, finding.Kind())
		}
		if !slices.Equal(got, want) {
			t.Errorf("with %s for %s, the findings are %q", c.wrong, c.right, got)
		}
	}
}
