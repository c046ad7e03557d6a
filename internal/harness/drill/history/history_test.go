package history_test

import (
	"flag"
	"fmt"
	"testing"

	"lifeboat/internal/harness/drill/history"
	"lifeboat/internal/harness/drill/scenario"
	"lifeboat/internal/harness/drill/workload"
)

func planOf(t testing.TB, s *scenario.Scenario) history.Plan {
	return history.Plan{
		Scenario: s, Source: workload.Generate(s.Workload()), Writes: s.Events,
		From: -s.HistoryHours * 3600, Until: -workload.LeadInS, Say: t.Logf,
	}
}

var benched = flag.String("scenario", "../../../../bench/scenarios/ridgeback.json", "the scenario whose site BenchmarkPrepare makes")

func BenchmarkPrepare(b *testing.B) {
	s, err := scenario.Load(*benched)
	if err != nil {
		b.Fatal(err)
	}
	for i := 0; b.Loop(); i++ {
		site, err := history.Prepare(b.Context(), fmt.Sprint(b.TempDir(), "/", i), planOf(b, s))
		if err != nil {
			b.Fatal(err)
		}
		b.ReportMetric(float64(site.AirBytes)/1e6, "MB")
	}
}
