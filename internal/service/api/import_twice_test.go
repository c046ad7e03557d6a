package api

import (
	"slices"
	"strings"
	"testing"

	"lifeboat/internal/core/server"
)

// afterASecondLoss has a page of red imported as new, and replaced there by a page of green. The site then loses the
// red again, and perhaps the green, and imports its export.
func afterASecondLoss(t *testing.T, both bool) *site {
	const page = 4
	s := newSite(t, 4, server.Config{PageSize: page})
	s.write(0, slices.Repeat([]string{line("P-2", "triage", `{"category":"red"}`)}, page)...)
	first := s.endPage()
	s.syncAll()
	s.write(1, slices.Repeat([]string{line("P-1", "triage", `{"category":"green"}`)}, page)...)
	export := s.loseFirstPage(first)
	earlier := s.endPage()
	check(s.importOwn(export, true))
	lost, left := s.endPage().Minus(earlier), "12"
	s.syncAll()
	s.write(2, slices.Repeat([]string{line("P-2", "triage", `{"category":"green"}`)}, page)...)
	if both {
		lost, left = s.endPage().Minus(earlier), "8"
	}
	s.write(1, slices.Repeat([]string{line("P-1", "note", `{"text":"a"}`)}, page)...)
	s.await(v1+"status", fields{"events": "16", "unsafe": "0"})
	s.expect(request{path: v1 + "charts/patient/P-2?partial"}, 200, settledGreen)
	export = s.do(request{path: v1 + "export?partial"}).Body.String()
	s.replaceWithout(lost)
	s.awaitHeard(fields{"state": "gaps", "events": left})
	check(s.importOwn(export, true))
	s.expect(request{path: v1 + "status"}, 200, fields{"events": "16"})
	return s
}

func TestARecordThatIsImportedAsNewTwiceIsStillReplaced(t *testing.T) {
	t.Parallel()
	afterASecondLoss(t, true).expect(request{path: v1 + "charts/patient/P-2?partial"}, 200, settledGreen)
}

func TestARecordThatIsImportedAsNewTwiceIsStillReplacedByOneThatWasNotLost(t *testing.T) {
	t.Parallel()
	chart := afterASecondLoss(t, false).do(request{path: v1 + "charts/patient/P-2?partial"}).Body.String()
	if !strings.Contains(chart, `"alerts":[]`) {
		t.Error("the triage is in dispute again")
	}
}
