package api

import (
	"net/http"
	"slices"
	"testing"
)

func TestAChartIsReadWholeOnlyIfItsStateFitsToo(t *testing.T) {
	t.Parallel()
	s := siteOfSmallRooms(t)
	s.api.lanes.largestFold = 1 << 20
	s.write(0, slices.Repeat([]string{line("P-1", "drug_order", `{"drug":"morphine"}`), line("P-2", "task", `{"task":"turn"}`)}, 500)...)
	s.await(v1+"status", fields{"state": "whole", "events": "1000"})
	s.expect(request{path: v1 + "charts/patient/P-1?last=5"}, http.StatusOK, fields{"records": "500", "partial": "true", "lacks": "too large"})
	s.expect(request{path: v1 + "charts/patient/P-2?last=5"}, http.StatusOK, fields{"records": "500", "partial": "false"})
}
