package api

import (
	"net/http"
	"testing"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
)

func TestADateAloneIsThatDayAtTheSite(t *testing.T) {
	t.Parallel()
	const arrivals = `rows.#(code=="C").patients.#.key`
	s := newSite(t, 3, server.Config{})
	s.write(0,
		line("P", "register", `{"at":"2026-03-08"}`),
		line("P", "drug_dose", `{"at":"2026-03-08","drug":"morphine"}`))
	// The zone changes under charts that have been read. Havana's clocks skip the midnight that begins this day.
	for _, c := range []struct{ zone, start string }{
		{"Africa/Nairobi", "2026-03-07T21:00:00"},
		{"America/Bogota", "2026-03-08T05:00:00"},
		{"America/Los_Angeles", "2026-03-08T08:00:00"},
		{"America/Havana", "2026-03-08T05:00:00"},
	} {
		check(s.api.do(t.Context(), func(srv *server.Server) { check(srv.Set(roster.SettingZone, c.zone)) }))
		s.gives("/report?day=2026-03-08", arrivals, `["P"]`)
		s.gives("/report?day=2026-03-07", arrivals, `[]`)
		s.expect(request{path: v1 + "records?drug=morphine&from=2026-03-08&to=2026-03-08"}, http.StatusOK, fields{"records.#": "1"})
		s.expect(request{path: v1 + "records?drug=morphine&to=2026-03-07"}, http.StatusOK, fields{"records.#": "0"})
		for _, format := range []string{"patients", "csv", "fhir"} {
			s.expect(request{path: v1 + "export?format=" + format}, http.StatusOK, fields{"": c.start})
		}
	}
}
