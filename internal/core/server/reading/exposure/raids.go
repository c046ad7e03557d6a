package exposure

import (
	"lifeboat/internal/core/server/safety/shareplan"
	"lifeboat/internal/model/event"
)

// canLose is how many phones, whichever they are, could go with the server and lose no record: of those that are in shares, and
// of the rest, which are the newest. Either is nil if there is no such record. It is given what each phone has as plain copies.
func (f Facts) canLose(plain []event.Spans, all symbols) (coded, newest *int) {
	h := f.History
	inPages := make([]event.Spans, len(plain))
	for i, set := range plain {
		inPages[i] = h.OverApart(set)
	}
	copies := shareplan.CountOf(inPages)
	for i, page := range f.Pages {
		if byShares := all.tally.CanLose(i); byShares >= 0 {
			coded = atMost(coded, max(byShares, copies.Fewest(page.Span)-1))
		}
	}
	uncoded := h.Ledger.Held(h.LessApart(h.Extent.Minus(all.tally.Outlives(0))))
	copies = shareplan.CountOf(plain)
	for _, span := range uncoded {
		newest = atMost(newest, copies.Fewest(span)-1)
	}
	for _, span := range h.Ledger.Held(h.Runs.Apart().Minus(h.Ledger.Pictures().Held)) { // records that are coded apart from their pages
		for at := span.First(); at.Seq <= span.To; at.Seq++ {
			if byCopies, byShares := copies.Fewest(at.Span())-1, all.album.CanLose(at); byShares >= 0 {
				coded = atMost(coded, max(byCopies, byShares))
			} else {
				newest = atMost(newest, byCopies)
			}
		}
	}
	return coded, newest
}

// atMost lowers a number of phones to what one more record allows. It is nil before the first.
func atMost(phones *int, allowed int) *int {
	if phones == nil {
		return new(max(0, allowed))
	}
	*phones = max(0, min(*phones, allowed))
	return phones
}

// lostWith counts the entries that would be lost with the server and some phones.
func (f Facts) lostWith(plain []event.Spans, goes func(Phone) bool) int {
	var left []event.Spans
	for i, p := range f.Phones {
		if !goes(p) {
			left = append(left, plain[i])
		}
	}
	return f.lost(shareplan.LayersOf(left, 1).Top(), f.symbolsOn(func(p Phone) bool { return !goes(p) }), 0)
}
