package charts

import (
	"testing"

	"lifeboat/internal/core/server/known/history/historytest"
	"lifeboat/internal/core/server/reading/report"
	"lifeboat/internal/format/run"
	"lifeboat/internal/model/event"
)

func TestAChartHasItsOwnStanding(t *testing.T) {
	for name, c := range map[string]struct {
		parts       run.Parts
		site        report.State
		heardEnough bool
		want        report.State
	}{
		"complete, while others are coming":     {run.Whole, report.Rebuilding, true, report.CaughtUp},
		"complete, but few phones are heard":    {run.Whole, report.Rebuilding, false, report.Rebuilding},
		"complete, at a site with gaps":         {run.Whole, report.Gaps, true, report.CaughtUp},
		"with holes that may still be filled":   {run.Index, report.Rebuilding, true, report.Rebuilding},
		"with holes that no phone in reach has": {run.Index, report.Gaps, true, report.Gaps},
	} {
		h := historytest.New(t, "ann")
		h.Hold(h.Seal(h.Stamp(5), run.Whole).Only(c.parts))
		source := Source{History: h.History, Site: report.Standing{State: c.site, Best: report.CaughtUp}, HeardEnough: c.heardEnough}
		chart, err := source.Reader(event.Entity{Type: "patient", Key: "P-1"}, nil)()
		if err != nil || len(chart.Entries) != 5 || chart.Standing.State != c.want {
			t.Errorf("%s: %d entries, %s, %v", name, len(chart.Entries), chart.Standing.State, err)
		}
	}
}
