package api

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/service/cases"
)

// gives waits for a read across patients, which may first say how far it has got, and wants exactly one value in it.
func (s *site) gives(query, path, want string) {
	s.t.Helper()
	s.await(prefix+query, nil)
	if got := gjson.Get(s.do(request{path: prefix + query}).Body.String(), path).Raw; got != want {
		s.t.Errorf("%s: %s is %s, want %s", query, path, got, want)
	}
}

// lastID is that of a patient's newest record.
func (s *site) lastID(key string) string {
	return gjson.Get(s.do(request{path: prefix + "/charts/patient/" + key}).Body.String(), "timeline.@reverse.0.id").Str
}

const mergeU1 = `{"type":"patient","key":"U-1","also":[{"type":"patient","key":"P-1"}],"kind":"merge","body":{"into":"P-1"}}`

func TestTheReportFollowsTheChartsAndComesBackInARebuild(t *testing.T) {
	const report, arrivals = "/report?day=2026-03-02", `rows.#(code=="C").patients.#.key`
	s := newSite(t, 3, server.Config{})
	check(s.api.do(t.Context(), func(srv *server.Server) { check(srv.Set(roster.SettingZone, "Africa/Nairobi")) }))
	s.write(0,
		line("P-1", "register", `{"at":"2026-03-01T21:30:00Z","sex":"male","age":"3","report_items":["19"]}`),
		line("U-1", "register", `{"at":"2026-03-02T08:00:00Z"}`),
		line("P-2", "register", `{"at":"2026-03-02T09:00:00Z"}`))
	s.gives(report, arrivals, `["P-1","U-1","P-2"]`)
	s.gives("/report?day=2026-03-01", arrivals, `[]`)

	s.write(0, mergeU1, line("p2", "correction", fmt.Sprintf(`{"target":%q}`, s.lastID("P-2"))))
	s.gives(report, arrivals, `["P-1"]`)
	s.gives(report, `uncounted.#.label`, `["A tick that is not among the items","Arrived, with no health event ticked"]`)

	const items = "/api/v1/report-items"
	s.expect(request{path: items}, http.StatusOK, fields{"table": "Suspected measles"})
	s.expect(request{path: items, body: `{"table":"19 dengue"}`}, http.StatusBadRequest, fields{"error": "line 1"})
	s.expect(request{path: items, body: `{"table":"C | Seen | arrival\n19 | =Dengue | diagnosis"}`}, http.StatusNoContent, nil)
	s.await("/api/v1/status", fields{"unsafe": "0"})
	s.stop()
	s.replace()
	s.await("/api/v1/status", fields{"state": "whole"})
	s.gives(report, `rows.#.counts`, `[[0,1,0,0,0,0],[0,1,0,0,0,0]]`)
	s.expect(request{path: prefix + report + "&format=csv"}, http.StatusOK,
		fields{"": "\nRidge,2026-03-02,Africa/Nairobi,,19,'=Dengue,0,1,0,0,0,0,1,whole as of"})
	s.expect(request{path: prefix + "/report?day=2/3/2026"}, http.StatusBadRequest, fields{"error": "is not a day"})
}

func TestQuestionsAcrossPatients(t *testing.T) {
	s := newSite(t, 3, server.Config{})
	check(s.api.do(t.Context(), func(srv *server.Server) { check(srv.Set(roster.SettingZone, "Africa/Nairobi")) }))
	s.write(0, line("P-2", "drug_order", `{"at":"2026-03-01T10:00:00Z","drug":"Morphine sulphate","by":"Dr Osei"}`))
	s.write(0,
		line("P-2", "drug_dose", fmt.Sprintf(`{"at":"2026-03-01T21:00:00Z","order":%q,"by":"Zoé Park"}`, s.lastID("P-2"))),
		line("U-1", "drug_dose", `{"at":"2026-03-02T20:59:00Z","drug":"morfine","by":"Li","recorder":"zoe"}`),
		line("P-1", "register", `{"name":"Imani"}`), mergeU1,
		line("P-3", "drug_dose", `{"at":"2026-03-02T08:00:00Z","drug":"ketamine","by":"Lina"}`),
		line("P-3", "drug_dose", `{"drug":"morphine"}`))
	s.write(0, line("P-3", "correction", fmt.Sprintf(`{"target":%q}`, s.lastID("P-3"))))
	s.write(1,
		`{"type":"blood_unit","key":"G123498654321-E0336V00","kind":"blood_receive","body":{"at":"2026-03-01"}}`,
		`{"type":"blood_unit","key":"G123498654321-E0701V00","kind":"blood_receive","body":{"at":"2026-03-02"}}`,
		`{"type":"blood_unit","key":"G123498654399-E0336V00","kind":"blood_receive","body":{}}`,
		`{"type":"patient","key":"U-1","also":[{"type":"blood_unit","key":"G123498654321-E0336V00"}],"kind":"transfusion","body":{}}`)

	for query, want := range map[string]string{
		"drug=morphine": `["P-2","P-2","P-1"]`,
		"drug=morphine&from=2026-03-02&to=2026-03-02": `["P-2","P-1"]`,
		"from=2026-03-02T00:01&to=2026-03-02T23:59":   `["P-3"]`,
		"carer=Zoe":               `["P-2","P-1"]`,
		"carer=li":                `["P-1"]`,
		"carer=phone-1":           `["P-1"]`,
		"drug=ketamine&carer=zoe": `[]`,
		"donation=G123498654321":  `["P-1"]`,
		"donation=" + url.QueryEscape("g1234 98 654321"): `["P-1"]`,
	} {
		s.gives("/records?"+query, "records.#.patient", want)
	}
	s.gives("/records?donation=G123498654321", "records.#.kind", `["blood_receive","blood_receive","transfusion"]`)
	for _, query := range []string{"", "drug=-", "from=1/3/2026", "from=2026-03-02&to=2026-03-01"} {
		s.expect(request{path: prefix + "/records?" + query}, http.StatusBadRequest, nil)
	}
}

func TestAQuestionAboutTheHourThatRepeatsTakesInBoth(t *testing.T) {
	s := newSite(t, 3, server.Config{})
	check(s.api.do(t.Context(), func(srv *server.Server) { check(srv.Set(roster.SettingZone, "Europe/Kyiv")) }))
	s.write(0,
		line("P-1", "drug_dose", `{"at":"2025-10-26T03:10:00+03:00","drug":"morphine"}`),
		line("P-2", "drug_dose", `{"at":"2025-10-26T03:10:00+02:00","drug":"morphine"}`))
	s.gives("/records?drug=morphine&from=2025-10-26T03:00&to=2025-10-26T03:30", "records.#.patient", `["P-1","P-2"]`)
}

func TestALongAnswerComesInPartsThatMissNothing(t *testing.T) {
	const patients, doses = 70, 90
	s := newSite(t, 3, server.Config{})
	var lines []string
	for i := range patients * doses {
		lines = append(lines, line(fmt.Sprint("P-", i%patients), "drug_dose", `{"drug":"morphine"}`))
	}
	s.write(0, lines...)
	s.await(prefix+"/records?drug=none", nil)
	found := map[string]int{}
	parts := 0
	for next := ""; parts == 0 || next != ""; parts++ {
		part := s.expect(request{path: prefix + "/records?drug=morphine&after=" + next}, http.StatusOK, nil).Body.String()
		for _, id := range gjson.Get(part, "records.#.id").Array() {
			found[id.Str]++
		}
		next = gjson.Get(part, "next").Str
	}
	if parts < 2 || len(found) != len(lines) || strings.Contains(fmt.Sprint(found), ":2") {
		t.Errorf("%d parts had %d records, of %d", parts, len(found), len(lines))
	}
}

// A slowBackend takes longer over every look than any request waits.
type slowBackend struct{ cases.Backend }

func (b slowBackend) Do(ctx context.Context, f func(*server.Server)) error {
	time.Sleep(promptly + 300*time.Millisecond)
	return b.Backend.Do(ctx, f)
}

func TestAServerThatIsNeverInTimeShowsItsProgressAndThenAnswers(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	s.write(0, line("P-1", "register", `{}`), line("P-2", "register", `{}`))
	s.api.cases = indexOn(slowBackend{s.api.host}, s.api.host.Summaries())
	s.api.cases.Pace.ChartsInAStep, s.api.cases.Pace.ShortBacklog = 1, 1
	s.expect(request{path: prefix + "/report"}, http.StatusServiceUnavailable, fields{"detail.progress": `"read":1,"of":2`})
	s.await(prefix+"/report", fields{"rows.0.patients.0.key": "P-1"})
}

func TestASearchLeavesOutATransfusionThatIsCorrectedOnItsUnitAlone(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	s.write(0, `{"type":"patient","key":"P-1","also":[{"type":"blood_unit","key":"U-1"}],"kind":"transfusion","body":{"by":"Nurse Li"}}`)
	search := request{path: prefix + "/records?carer=Li"}
	id := gjson.Get(s.expect(search, http.StatusOK, fields{"records.0.unit": "U-1"}).Body.String(), "records.0.id").Str
	s.write(0, fmt.Sprintf(`{"type":"blood_unit","key":"U-1","kind":"correction","body":{"target":%q}}`, id))
	s.expect(search, http.StatusOK, fields{"records.#": "0"})
}
