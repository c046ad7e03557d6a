package api

import (
	"net/http"
	"testing"

	"lifeboat/internal/core/server"
	"lifeboat/internal/harness/knownbug"
)

// siteOfSmallRooms reads no chart of over 1 MiB whole.
func siteOfSmallRooms(t *testing.T) *site {
	s := newSite(t, 1, server.Config{})
	s.api.lanes.abridgedWeight = 200_000
	s.api.lanes.largestChart = 1 << 20
	return s
}

func TestTheEndOfAnyChartCanBeRead(t *testing.T) {
	t.Parallel()
	s := siteOfSmallRooms(t)
	s.write(0, line("P", "allergy", `{"substance":"latex"}`))
	for range 20 {
		s.write(0, line("P", "drug_dose", photo(100_000)))
	}
	s.await(v1+"status", fields{"state": "whole"})
	s.expect(request{path: v1 + "charts/patient/P?last=10"}, http.StatusOK, fields{
		"records": "21", "partial": "true", "patient.allergies.0.substance": "latex", "patient.alerts.#.kind": `["too_large"]`,
	})
}

func TestAHugeMergedChartCanBeReadWhole(t *testing.T) {
	t.Parallel()
	s := siteOfSmallRooms(t)
	for range 10 {
		s.write(0, line("P-1", "note", photo(100_000)), line("P-2", "note", photo(100_000)))
	}
	s.write(0, `{"type":"patient","key":"P-1","also":[{"type":"patient","key":"P-2"}],"kind":"merge","body":{"into":"P-2"}}`)
	s.await(v1+"charts/patient/P-2?last=1", fields{"records": "21"})
	status := s.do(request{path: v1 + "charts/patient/P-2"}).Code
	knownbug.Expect(t, "K31", status == http.StatusOK, "the status is %d", status)
}
