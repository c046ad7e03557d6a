package exposure

import (
	"slices"
	"time"

	"lifeboat/internal/core/server/safety/shareplan"
	"lifeboat/internal/model/event"
)

// An Age is how well the entries of one stretch of time are copied.
type Age struct {
	UpTo      string `json:"up_to"` // such as 4h0m0s; empty for the oldest
	Entries   int    `json:"entries"`
	MinCopies int    `json:"min_copies"`
}

var ages = []time.Duration{10 * time.Minute, time.Hour, 4 * time.Hour, 24 * time.Hour, 72 * time.Hour}

// byAge gives the fewest copies of any entry, in each stretch of time that has some. New writes that are not yet
// safe are left out until they are in a page. Shares count for as many copies as they could decode.
func (f Facts) byAge(tally *shareplan.Tally, plain []event.Spans) []Age {
	h := f.History
	var inPages []event.Spans
	for _, set := range plain {
		inPages = append(inPages, h.OverApart(set))
	}
	copies := shareplan.CountOf(inPages)
	rows := make([]Age, len(ages)+1)
	add := func(span event.Span, stamped int64, coded int) {
		n, _ := slices.BinarySearch(ages, time.Duration(f.Clock.Wall()/1000-stamped)*time.Second)
		row := &rows[n]
		if fewest := copies.Fewest(span) + coded; row.Entries == 0 || fewest < row.MinCopies {
			row.MinCopies = fewest
		}
		row.Entries += span.Len()
		if n < len(ages) {
			row.UpTo = ages[n].String()
		}
	}
	for i, page := range f.Pages {
		add(page.Span, page.Time, tally.Times(i, 0))
	}
	for span := range h.LessApart(f.Loose).Minus(f.Pages.Spans()).Minus(f.Unsafe).ByPage() {
		if items := h.Runs.InPage(span.Page()); len(items) > 0 {
			add(span, items[len(items)-1].Time, 0)
		}
	}
	return slices.DeleteFunc(rows, func(a Age) bool { return a.Entries == 0 })
}
