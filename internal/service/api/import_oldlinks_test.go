package api

import (
	"regexp"
	"slices"
	"testing"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
)

// A phone wrote yellow, restarted with its clock set back, and wrote red. The yellow was stamped last, and the red's page is
// lost. The export has no links, like one of release 0.6.0.
func TestALateRecordKeepsItsPlaceWhenAnOldExportRestoresItsSuccessor(t *testing.T) {
	t.Parallel()
	const page = 4
	s := newSite(t, 4, server.Config{PageSize: page})
	stamp := func(category string, id, after event.ID, age time.Duration) {
		w := must(event.ParseWrite([]byte(line("P-2", "triage", `{"category":"`+category+`"}`))))
		e := event.Event{ID: id, After: after, Time: time.Now().Add(-age).UnixMilli(), Kind: w.Kind, Entities: w.Entities, Body: w.Body}
		check(s.api.do(t.Context(), func(srv *server.Server) { must(srv.Import(e, 0)) }))
	}
	yellow := event.ID{Phone: 7, Boot: 1, Counter: 1}
	stamp("red", event.ID{Phone: 7, Boot: 2, Counter: 1}, yellow, time.Minute)
	greens := slices.Repeat([]string{line("P-1", "triage", `{"category":"green"}`)}, page-1)
	s.write(0, greens...)
	first := s.endPage()
	s.write(0, greens...)
	stamp("yellow", yellow, event.ID{}, 0)
	check(s.importOwn(regexp.MustCompile(`,"after":"[^"]*"`).ReplaceAllString(s.loseFirstPage(first), ""), true))
	s.expect(request{path: v1 + "charts/patient/P-2?partial"}, 200, fields{"patient.triage.category": "red", "patient.alerts": "[]"})
}
