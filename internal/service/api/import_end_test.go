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
	"lifeboat/internal/harness/knownbug"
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
	expectDoubt := func(when string, want bool) {
		t.Helper()
		check(s.api.do(t.Context(), func(core *server.Server) {
			if after := core.Roster().AfterFormerGaps(); len(after) > 0 != want || len(core.Roster().Unended().Unsent) > 0 != want {
				t.Errorf("%s, doses are doubted before %v", when, after)
			}
		}))
	}
	s.importLines(marked(notesOfATerm(3)...)...)
	expectDoubt("after an older export of that site", true)
	s.importLines(lines...)
	s.expectFormerGaps("after it was run again", false)
	expectDoubt("after it was run again", false)
}

func TestOnlyAnExportThatGoesAsFarClosesTheGapOfACutOne(t *testing.T) {
	t.Parallel()
	exportOf := func(s *site) []string {
		return slices.Collect(strings.Lines(s.do(request{path: v1 + "export"}).Body.String()))
	}
	importPart := func(s *site, lines []string) {
		part := strings.Join(lines, "")
		survey := must(rescue.SurveyOf(strings.NewReader(part)))
		survey.Partial = true
		must(rescue.Import(t.Context(), s.api.host, survey, strings.NewReader(part), time.Minute))
	}
	first := []string{formerLine(7, 1, 1, "register", `{}`, ""), formerLine(7, 1, 2, "note", `{}`, ""), formerLine(7, 1, 3, "note", `{}`, "")}
	for name, added := range map[string]string{
		"in the same term": formerLine(7, 1, 4, "allergy", `{"substance":"latex"}`, ""),
		"in a later term":  formerLine(8, 2, 1, "allergy", `{"substance":"latex"}`, ""),
	} {
		sender, s := newSite(t, 3, server.Config{}), newSite(t, 3, server.Config{})
		sender.importLines(first...)
		sender.await(v1+"status", fields{"events": "3"})
		morning := exportOf(sender)
		sender.importLines(append(first, added)...)
		sender.await(v1+"status", fields{"events": "4"})
		evening := exportOf(sender)
		importPart(s, evening[:2])
		s.importLines(morning...)
		s.expectFormerGaps("with the last record "+name+", after an older export", true)
		s.importLines(evening...)
		s.expectFormerGaps("with the last record "+name+", after the whole one", false)
	}
}

var damagedBy = formerTime + 60_000

// rescuedLater is a rescue whose phones have all run since the damaged disk was read, as builds before 0.9.0 could say.
func rescuedLater(lines []string) []string {
	first := strings.Replace(lines[0], "{", fmt.Sprintf(`{"rescued_as_of":%d,`, damagedBy+1000), 1)
	return marked(append([]string{first}, lines[1:]...)...)
}

// stampedLater is a note from after the damaged disk was read.
func stampedLater(term, seq int) string {
	return strings.ReplaceAll(formerLine(8, term, seq, "note", `{}`, ""), fmt.Sprint(formerTime), fmt.Sprint(damagedBy+1000))
}

// fromDamagedDisk is a whole export of the first records of a term, which says that its disk may have had more.
func fromDamagedDisk(lines []string) []string {
	term := must(rescue.SurveyOf(strings.NewReader(lines[0]))).Extent[0].Term
	gaps := export.Gaps{Unnamed: []event.Position{export.RestAfter(term)}, DamagedBy: damagedBy}
	return marked(append([]string{string(gaps.AddTo([]byte(lines[0])))}, lines[1:]...)...)
}

func notesOfATerm(n int) (lines []string) {
	for seq := 1; seq <= n; seq++ {
		lines = append(lines, formerLine(7, 1, seq, "note", `{}`, ""))
	}
	return lines
}

// Phones that were restored from old backups give the same file as phones that were there to the end.
func TestNoRescueClosesTheGapOfADamagedDisk(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	s.importLines(fromDamagedDisk(notesOfATerm(3))...)
	for _, notes := range []int{2, 3, 4} {
		s.importLines(rescuedLater(notesOfATerm(notes))...)
		s.expectFormerGaps(fmt.Sprintf("after a rescue of %d notes", notes), true)
	}
}

// Nothing in a damaged disk's export says how much it lost, so no other file can show that it has all of that.
func TestAnOlderExportDoesNotCloseTheGapOfADamagedDisk(t *testing.T) {
	t.Parallel()
	s, all := newSite(t, 3, server.Config{}), notesOfATerm(5)
	s.importLines(fromDamagedDisk(all[:2])...)
	s.expectFormerGaps("after the damaged disk's export", true)
	s.importLines(marked(all[:3]...)...)
	s.expectFormerGaps("after an older export", true)
	s.importLines(marked(append(all[:4:4], stampedLater(2, 1))...)...)
	s.expectFormerGaps("after a later export, whose server may not have heard the phones that have the rest", true)

	next := newSite(t, 3, server.Config{})
	s.await(v1+"status", fields{"events": "5"})
	next.importLines(slices.Collect(strings.Lines(s.do(request{path: v1 + "export?partial"}).Body.String()))...)
	next.importLines(marked(all[:4]...)...)
	next.expectFormerGaps("at a third site, after an older export", true)
}

func TestAnArchiveCanBeImported(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	s.importLines(marked(notesOfATerm(2)...)...)
	s.await(v1+"status", fields{"events": "2"})
	archive := s.expect(request{path: v1 + "export?format=archive&partial"}, http.StatusOK, nil).Body
	survey, err := rescue.SurveyOf(archive)
	knownbug.Expect(t, "N4253", err == nil && survey.Events == 2, "its survey gives %v", err)
}
