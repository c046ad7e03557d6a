package api

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/export"
	"lifeboat/internal/service/rescue"
)

func marked(lines ...string) []string {
	var out strings.Builder
	marker := export.NewMarker(&out)
	must(io.WriteString(marker, strings.Join(lines, "")))
	check(marker.End())
	return slices.Collect(strings.Lines(out.String()))
}

func (s *site) expectFormerGaps(when string, want bool) {
	s.t.Helper()
	var gaps int
	check(s.api.do(s.t.Context(), func(core *server.Server) { gaps = core.FormerGaps().Len() }))
	if gaps > 0 != want {
		s.t.Errorf("%s, the site knows of %d records that it lacks", when, gaps)
	}
}

func TestACutExportIsRefusedOrLeavesAGapThatAWholeOneCloses(t *testing.T) {
	t.Parallel()
	lines := marked(formerLine(7, 1, 1, "register", `{}`, ""), formerLine(7, 1, 2, "note", `{}`, ""), formerLine(7, 1, 3, "allergy", `{"substance":"latex"}`, ""))
	s, part := newSite(t, 3, server.Config{}), lines[0]+lines[1]
	survey := must(rescue.SurveyOf(strings.NewReader(part)))
	if _, err := rescue.Import(t.Context(), s.api.host, survey, strings.NewReader(part), time.Minute); !errors.Is(err, rescue.ErrCut) {
		t.Fatalf("the import gives %v", err)
	}
	survey.Partial = true
	must(rescue.Import(t.Context(), s.api.host, survey, strings.NewReader(part), time.Minute))
	s.expectFormerGaps("after the part", true)
	s.expect(request{path: v1 + "charts/patient/P-1?partial"}, http.StatusOK, fields{"partial": "true", "records": "2"})
	s.importLines(lines...)
	s.expectFormerGaps("after the whole", false)
	s.expect(request{path: v1 + "charts/patient/P-1?partial"}, http.StatusOK, fields{"patient.allergies.#.substance": `["latex"]`})
}

func TestAnImportThatStopsBeforeARescuesUnsentWritesSaysThatItLacksThem(t *testing.T) {
	t.Parallel()
	const stamped = 2048 // so many that they are taken in before the next line is read
	var lines []string
	for seq := 1; seq <= stamped; seq++ {
		lines = append(lines, formerLine(7, 1, seq, "note", `{}`, ""))
	}
	madeUp := event.NewTerm(2, 0).WithPageSize(event.MaxPageSize) // as a rescue gives to what no server had stamped
	unsent := fmt.Sprintf(`{"type":"patient","key":"P-1","kind":"allergy","body":{},"id":"00000008-000000000001-1","position":"%s:1","time":1,"seen":{}}`+"\n", madeUp)
	lines = marked(append(lines, unsent)...)
	s, survey := newSite(t, 3, server.Config{}), must(rescue.SurveyOf(strings.NewReader(strings.Join(lines, ""))))
	cut := io.MultiReader(strings.NewReader(strings.Join(lines[:stamped], "")), iotest.ErrReader(io.ErrUnexpectedEOF))
	if _, err := rescue.Import(t.Context(), s.api.host, survey, cut, time.Minute); err == nil {
		t.Fatal("the import succeeded")
	}
	s.await(v1+"status", fields{"events": "2048"})
	s.expectFormerGaps("after it stopped", true)
	s.importLines(lines...)
	s.expectFormerGaps("after it was run again", false)
}
