package api

import (
	"slices"
	"strings"
	"testing"

	"lifeboat/internal/clinic"
	"lifeboat/internal/core/server"
)

// withALostOrder has lost a page with an order and its dose on P-2, and an order with no dose on P-3.
func withALostOrder(t *testing.T) (s *site, export string) {
	const page = 4
	s = newSite(t, 4, server.Config{PageSize: page, Care: clinic.Care{}}) // without Care, the counts of a lost page name no chart
	s.write(0, line("P-2", "drug_order", `{"drug":"gentamicin","every_h":6}`), line("P-2", "drug_dose", `{"drug":"gentamicin"}`),
		line("P-3", "drug_order", `{"drug":"gentamicin","every_h":6}`), line("P-3", "note", `{"text":"last"}`))
	first := s.endPage()
	s.syncAll()
	s.write(1, slices.Repeat([]string{line("P-1", "triage", `{"category":"green"}`)}, page)...)
	return s, s.loseFirstPage(first)
}

func (s *site) expectDue(when string, want bool, keys ...string) {
	s.t.Helper()
	for _, key := range keys {
		var chart string
		s.eventually(func() string {
			chart = s.do(request{path: v1 + "charts/patient/" + key + "?partial"}).Body.String()
			if !want && strings.Contains(chart, `"due":[{`) { // a rebuild may add doubt, and never take it away
				s.t.Errorf("%s, %s is %s", when, key, chart)
			}
			if strings.Contains(chart, `"state":"rebuilding"`) {
				return "the rebuild goes on: " + chart
			}
			return ""
		})
		due, sure := strings.Contains(chart, `"due":[{`), strings.Contains(chart, `"alerts":[]`)
		if due != want || sure != want || key == "P-2" && !strings.Contains(chart, `"drug_dose"`) {
			s.t.Errorf("%s, %s is %s", when, key, chart)
		}
	}
}

func TestAnOrderIsDueAgainOnceItsLostPageIsImportedAsNew(t *testing.T) {
	t.Parallel()
	s, export := withALostOrder(t)
	check(s.importOwn(export, true))
	s.expect(request{path: v1 + "status"}, 200, fields{"events": "8"})
	s.expectDue("after the import", true, "P-2", "P-3")
	s.syncAll()
	s.stop()
	s.replace()
	s.awaitHeard(fields{"state": "gaps", "events": "8"})
	s.expectDue("on a replacement", true, "P-2", "P-3")
	check(s.api.do(t.Context(), func(core *server.Server) { check(core.WriteOffGap(core.EveryPosition(), true)) }))
	s.expectDue("after a write-off", true, "P-2", "P-3")
}

func TestAnOrderStaysInDoubtIfOnlyPartOfItsLostPageIsImported(t *testing.T) {
	t.Parallel()
	s, export := withALostOrder(t)
	kept := slices.DeleteFunc(slices.Collect(strings.Lines(export)), func(l string) bool { return strings.Contains(l, `"last"`) })
	check(s.importOwn(strings.Join(kept, ""), true))
	s.expectDue("after the import", false, "P-2", "P-3")
	check(s.api.do(t.Context(), func(core *server.Server) { check(core.WriteOffGap(core.EveryPosition(), true)) }))
	s.expectDue("after a write-off", false, "P-2", "P-3")
}
