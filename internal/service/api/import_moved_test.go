package api

import (
	"slices"
	"strings"
	"testing"

	"lifeboat/internal/core/server"
)

// movedWithAnAbsentPage gives a site that was moved by importing a file, and has since lost the first of its two pages.
func movedWithAnAbsentPage(t *testing.T) (_ *site, file, ownExport string) {
	const page = 4
	former := newSite(t, 3, server.Config{PageSize: page})
	former.write(0, slices.Repeat([]string{line("P-1", "triage", `{"category":"red"}`)}, page)...)
	first := former.endPage()
	former.syncAll()
	former.write(1, slices.Repeat([]string{line("P-1", "triage", `{"category":"green"}`)}, page-1)...)
	former.syncAll()
	former.write(0, line("P-1", "note", `{"text":"seen"}`))
	former.await(v1+"status", fields{"events": "8", "unsafe": "0"})
	file = former.do(request{path: v1 + "export"}).Body.String()
	s := newSite(t, 4, server.Config{PageSize: page})
	s.importLines(file)
	s.syncAll()
	return s, file, s.loseFirstPage(first)
}

func TestTheFileThatASiteWasMovedByIsNotImportedOverAbsentPagesUnasked(t *testing.T) {
	t.Parallel()
	s, file, ownExport := movedWithAnAbsentPage(t)
	if err := s.importOwn(file, false); err == nil || !strings.Contains(err.Error(), "4 of its events") {
		t.Errorf("the import gave %v", err)
	}
	s.expect(request{path: v1 + "status"}, 200, fields{"events": "4"})
	check(s.importOwn(ownExport, true))
	s.expect(request{path: v1 + "status"}, 200, fields{"events": "8"})
	s.expect(request{path: v1 + "charts/patient/P-1?partial"}, 200, settledGreen)
}

func TestRecordsOfAFormerSiteThatAreImportedAsNewAreStillReplaced(t *testing.T) {
	t.Parallel()
	s, file, _ := movedWithAnAbsentPage(t)
	check(s.importOwn(file, true))
	s.expect(request{path: v1 + "status"}, 200, fields{"events": "8"})
	chart := s.do(request{path: v1 + "charts/patient/P-1?partial"}).Body.String()
	if strings.Contains(chart, `"alerts":[{`) {
		t.Errorf("the chart is %s", chart)
	}
}
