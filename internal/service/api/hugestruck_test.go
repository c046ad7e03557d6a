package api

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"lifeboat/internal/core/server"
)

const (
	heavyBands   = 14
	heavyRecords = 14*heavyBands - 1 // twelve doses and a correction on each, and the merges
)

// heavyMergedChart reads a chart of many wristbands, each with a struck dose, whose doses leave no room for the rest.
func heavyMergedChart(t *testing.T, into func(band int) int) gjson.Result {
	s := newSite(t, 1, server.Config{})
	read := func(key string, want fields) gjson.Result {
		return gjson.Parse(s.expect(request{path: v1 + "charts/patient/" + key}, http.StatusOK, want).Body.String())
	}
	for i := range heavyBands {
		key := fmt.Sprint("P-", i)
		s.write(0, line(key, "drug_dose", `{"drug":"morphine"}`))
		for _, bytes := range []int{100_000, 100_000, 50_000, 25_000, 12_000, 6000, 3000, 1500, 700, 300, 100} {
			s.write(0, line(key, "drug_dose", photo(bytes)))
		}
		s.await(v1+"charts/patient/"+key, fields{"records": "12"})
		s.write(0, line(key, "correction", `{"target":`+read(key, nil).Get("timeline.0.id").Raw+`}`))
	}
	for i := 1; i < heavyBands; i++ {
		s.write(0, fmt.Sprintf(`{"type":"patient","key":"P-%d","also":[{"type":"patient","key":"P-%d"}],"kind":"merge","body":{"into":"P-%[2]d"}}`, i, into(i)))
	}
	s.await(v1+"charts/patient/P-0", fields{"records": fmt.Sprint(heavyRecords), "timeline.#.struck|#": fmt.Sprint(heavyBands)})
	s.api.lanes.abridgedWeight = 200_000
	s.api.lanes.largestChart = 1 << 20
	return read("P-0", fields{"partial": "true", "patient.alerts.#.kind": `["too_large"]`})
}

func TestAChartThatIsTooHeavyToSumUpStillShowsAllThatIsStruck(t *testing.T) {
	t.Parallel()
	struck := heavyMergedChart(t, func(int) int { return 0 }).Get("timeline.#.struck|#").Int()
	if struck != heavyBands {
		t.Errorf("%d of %d are marked", struck, heavyBands)
	}
}

func TestAHeavyChartClaimsEveryRecordOnlyIfItHasFollowedEveryMerge(t *testing.T) {
	t.Parallel()
	chart := heavyMergedChart(t, func(band int) int { return band - 1 })
	lines, lacks := chart.Get("timeline.#").Int(), chart.Get("lacks").Str
	if strings.Contains(lacks, "has every record") != (lines == heavyRecords) {
		t.Errorf("with %d of %d records it says %q", lines, heavyRecords, lacks)
	}
}
