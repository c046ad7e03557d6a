package api

import (
	"slices"
	"strings"
	"testing"

	"lifeboat/internal/core/server"
	"lifeboat/internal/harness/knownbug"
)

func TestAnOrderIsDueAgainOnceItsLostPageIsImportedAsNew(t *testing.T) {
	t.Parallel()
	const page = 4
	s := newSite(t, 4, server.Config{PageSize: page})
	s.write(0, line("P-2", "drug_order", `{"drug":"gentamicin","every_h":6}`), line("P-2", "drug_dose", `{"drug":"gentamicin"}`),
		line("P-3", "note", `{"text":"a"}`), line("P-3", "note", `{"text":"b"}`))
	s.syncAll()
	s.write(1, slices.Repeat([]string{line("P-1", "triage", `{"category":"green"}`)}, page)...)
	check(s.importOwn(s.loseFirstPage(page), true))
	s.expect(request{path: v1 + "status"}, 200, fields{"events": "8"})
	chart := s.do(request{path: v1 + "charts/patient/P-2?partial"}).Body.String()
	if !strings.Contains(chart, `"drug_dose"`) {
		t.Fatalf("the dose is not back: %s", chart)
	}
	knownbug.Expect(t, "N391", strings.Contains(chart, `"due":[{`) && strings.Contains(chart, `"alerts":[]`), "the order is still in doubt: %s", chart)
}
