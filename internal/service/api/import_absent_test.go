package api

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/rescue"
)

var settledGreen = fields{"patient.triage.category": "green", "patient.alerts.#": "0"}

// withAnAbsentPage gives a rebuilt site that lacks the first of two pages, which phone-0 wrote, and an export of both.
func withAnAbsentPage(t *testing.T) (_ *site, export string) {
	const page = 4
	s := newSite(t, 4, server.Config{PageSize: page})
	s.write(0, slices.Repeat([]string{line("P-1", "triage", `{"category":"red"}`)}, page)...)
	first := s.endPage()
	s.syncAll()
	s.write(1, slices.Repeat([]string{line("P-1", "triage", `{"category":"green"}`)}, page)...)
	return s, s.loseFirstPage(first)
}

// loseFirstPage rebuilds a site of two pages without the first, and gives an export from before that.
func (s *site) loseFirstPage(first event.Spans) (export string) {
	s.await(v1+"status", fields{"events": "8", "unsafe": "0"})
	s.expect(request{path: v1 + "charts/patient/P-1"}, 200, settledGreen)
	export = s.do(request{path: v1 + "export"}).Body.String()
	s.replaceWithout(first)
	s.awaitHeard(fields{"state": "gaps", "events": "4", "missing": "4"})
	return export
}

func (s *site) importOwn(export string, asNew bool) error {
	survey := must(rescue.SurveyOf(strings.NewReader(export)))
	survey.AsNew, survey.Partial = asNew, true // some tests leave lines out
	_, err := rescue.Import(s.t.Context(), s.api.host, survey, strings.NewReader(export), time.Minute)
	return err
}

func TestTheSitesOwnExportIsNotImportedOverAbsentPagesUnasked(t *testing.T) {
	t.Parallel()
	s, export := withAnAbsentPage(t)
	if err := s.importOwn(export, false); err == nil || !strings.Contains(err.Error(), "4 of its events") {
		t.Errorf("the import gave %v", err)
	}
	s.expect(request{path: v1 + "status"}, 200, fields{"events": "4"})
	check(s.importOwn(export, true))
	s.expect(request{path: v1 + "status"}, 200, fields{"events": "8"})
}

func TestRecordsThatAreImportedAsNewAreStillReplaced(t *testing.T) {
	t.Parallel()
	s, export := withAnAbsentPage(t)
	check(s.importOwn(export, true))
	s.expect(request{path: v1 + "charts/patient/P-1?partial"}, 200, settledGreen)
	s.stop()
	s.replace()
	s.awaitHeard(fields{"state": "gaps", "events": "8"})
	s.expect(request{path: v1 + "charts/patient/P-1?partial"}, 200, settledGreen)
}

func TestAnOutsideWriteThatIsImportedAsNewIsStillReplacedAndKeepsItsKey(t *testing.T) {
	t.Parallel()
	const page = 4
	s := newSite(t, 4, server.Config{PageSize: page})
	for _, category := range []string{"black", "green", "yellow", "red"} {
		s.triageFromOutside(category)
	}
	first := s.endPage()
	s.await(v1+"status", fields{"events": "4", "unsafe": "0"})
	s.syncAll()
	for _, category := range []string{"Red", "Yellow", "Black", "Green"} {
		s.triageFromOutside(category)
	}
	check(s.importOwn(s.loseFirstPage(first), true))
	s.triageFromOutside("red")
	s.expect(request{path: v1 + "status"}, 200, fields{"events": "8"})
	s.expect(request{path: v1 + "charts/patient/P-1?partial"}, 200, settledGreen)
}

func TestRecordsThatWereImportedAsNewAreStillReplacedInAnotherSite(t *testing.T) {
	t.Parallel()
	s, export := withAnAbsentPage(t)
	check(s.importOwn(export, true))
	export = s.do(request{path: v1 + "export?partial"}).Body.String()
	moved := newSite(t, 3, server.Config{})
	moved.importLines(export)
	moved.expect(request{path: v1 + "status"}, 200, fields{"events": "8"})
	moved.expect(request{path: v1 + "charts/patient/P-1"}, 200, settledGreen)

	// Its own site takes the same file with no flag, and finds nothing new in it.
	check(s.importOwn(export, false))
	s.expect(request{path: v1 + "status"}, 200, fields{"events": "8"})
}

func TestImportedRecordsFromBeforeARevocationAreNotFlagged(t *testing.T) {
	t.Parallel()
	s, export := withAnAbsentPage(t)
	s.act("revocations", `{"phone":"phone-0"}`)
	check(s.importOwn(export, true))
	s.expect(request{path: v1 + "status"}, 200, fields{"events": "8", "for_review": "0"})

	// One that it made afterwards is flagged, whatever the file says.
	first, _, _ := strings.Cut(export, "\n")
	late := strings.NewReplacer(`-1",`, `-9",`, `:1",`, `:99",`).Replace(first) + "\n"
	check(s.importOwn(late, false))
	s.expect(request{path: v1 + "status"}, 200, fields{"events": "9", "for_review": "1"})
}

func TestAServerThatIsReadingItsOwnDiskTakesNoPageForAbsent(t *testing.T) {
	t.Parallel()
	const events = 400
	s := newSite(t, 3, server.Config{PageSize: 4})
	s.write(0, slices.Repeat([]string{line("P-1", "note", `{"text":"a"}`)}, events)...)
	s.await(v1+"status", fields{"events": fmt.Sprint(events), "unsafe": "0"})
	export := s.do(request{path: v1 + "export"}).Body.String()
	s.stop()
	check(os.RemoveAll(filepath.Join(s.cfg.Dir, "shelf"))) // so that it has every page to read again
	s.serve()
	if err := s.importOwn(export, false); err != nil {
		t.Errorf("the import gave %v", err)
	}
	s.await(v1+"status", fields{"events": fmt.Sprint(events), "state": "whole"})
}
