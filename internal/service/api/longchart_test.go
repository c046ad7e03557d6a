package api

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"lifeboat/internal/core/server"
	"lifeboat/internal/service/cases"
)

func TestALongStayReadsTheSameWhenItIsAbridged(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, server.Config{PageSize: 256})
	lines := []string{line("P", "register", `{"name":"Amina"}`), line("P", "vitals", `{"temp":39}`), line("P", "allergy", `{"substance":"latex"}`)}
	for n := range 12_000 {
		lines = append(lines, line("P", "vitals", fmt.Sprintf(`{"pulse":%d}`, 60+n%40)))
	}
	s.write(0, lines...)
	s.await(v1+"status", fields{"state": "whole"})
	const path = v1 + "charts/patient/P"
	old := gjson.Get(s.expect(request{path: path}, http.StatusOK, nil).Body.String(), "timeline.500.id").Raw
	s.write(0, line("P", "correction", `{"target":`+old+`}`))
	whole := gjson.Parse(s.expect(request{path: path}, http.StatusOK, fields{"records": "12004", "timeline.500.struck": "true"}).Body.String())

	s.api.lanes.abridgedWeight = 200_000
	lines = nil
	for _, r := range whole.Get("timeline").Array() {
		lines = append(lines, r.Raw)
	}
	for query, first := range map[string]int{"": 0, "?last=11000": 1004} {
		streamed := s.expect(request{path: path + query}, http.StatusOK, fields{"records": "12004", "patient": whole.Get("patient").Raw})
		if gjson.Get(streamed.Body.String(), "timeline").Raw != "["+strings.Join(lines[first:], ",")+"]" {
			t.Errorf("with %q, the timeline is not that of the whole chart", query)
		}
	}
	s.expect(request{path: path + "?last=2"}, http.StatusOK, fields{
		"records": "12004", "patient": whole.Get("patient").Raw, "fingerprint": whole.Get("fingerprint").Str,
		"timeline.#": "2", "timeline.1": whole.Get("timeline.12003").Raw,
	})
}

func TestAChartThatIsTooLargeToFoldStaysOnTheBoardAndSaysSo(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, server.Config{})
	s.write(0, line("P-1", "allergy", `{"substance":"latex"}`), line("P-2", "allergy", `{"substance":"iodine"}`))
	for range 30 {
		s.write(0, line("P-1", "photo", photo(1<<20)), line("P-2", "drug_dose", photo(1<<20)))
	}
	s.await(v1+"board", fields{
		"patients.#.records": "[31,31]", "patients.#.allergies.0.substance": `["latex","iodine"]`,
		"patients.#.alerts.#.kind": `[[],["too_large"]]`,
	})
}

func TestTheBoardListsOnlyTheNewestAlertsOfAKind(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	for due := range cases.AlertsOfAKind + 3 {
		dose := line("P", "drug_dose", fmt.Sprintf(`{"drug":"drug %d","due":1}`, due))
		s.write(0, dose)
		s.expect(request{path: v1 + "writes", key: fmt.Sprint(due), body: dose}, http.StatusCreated, nil) // which has seen nothing
	}
	board := s.expect(request{path: v1 + "board"}, http.StatusOK, fields{"patients.0.alerts.#": "10", "patients.0.more_alerts": "3"})
	if text := board.Body.String(); strings.Contains(text, "drug 2 ") || !strings.Contains(text, "drug 12 ") {
		t.Errorf("got %s", text)
	}
	s.expect(request{path: v1 + "charts/patient/P"}, http.StatusOK, fields{"patient.alerts.#": "13"})
}
