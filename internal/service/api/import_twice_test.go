package api

import (
	"slices"
	"strings"
	"testing"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/rescue"
)

// afterASecondLoss has a page of red imported as new, and replaced there by a page of green. The site then loses the
// red again, and perhaps the green, and imports its export.
func afterASecondLoss(t *testing.T, both bool) *site {
	const page = 4
	s := newSite(t, 4, server.Config{PageSize: page})
	s.write(0, slices.Repeat([]string{line("P-2", "triage", `{"category":"red"}`)}, page)...)
	s.syncAll()
	s.write(1, slices.Repeat([]string{line("P-1", "triage", `{"category":"green"}`)}, page)...)
	check(s.importOwn(s.loseFirstPage(page), true))
	s.syncAll()
	s.write(2, slices.Repeat([]string{line("P-2", "triage", `{"category":"green"}`)}, page)...)
	s.write(1, slices.Repeat([]string{line("P-1", "note", `{"text":"a"}`)}, page)...)
	s.await(v1+"status", fields{"events": "16", "unsafe": "0"})
	s.expect(request{path: v1 + "charts/patient/P-2?partial"}, 200, settledGreen)
	export := s.do(request{path: v1 + "export?partial"}).Body.String()
	var second event.Term
	for l, err := range rescue.Lines(strings.NewReader(export)) {
		check(err)
		second = max(second, l.Position.Term)
	}
	lost, left := event.Span{Term: second, From: 1, To: page}, "12"
	if both {
		lost.To, left = 2*page, "8"
	}
	s.stopOnceOutboxesAreEmpty()
	for _, host := range s.phones {
		host.Do(func(p *phone.Phone, _ clock.Now) {
			for _, it := range slices.Clone(p.RunStore().Items()) {
				if (event.Spans{lost}).Overlaps(it.Span) {
					p.RunStore().Remove(it)
				}
			}
		})
	}
	s.replace()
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
