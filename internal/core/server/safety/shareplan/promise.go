package shareplan

import (
	"cmp"
	"slices"

	"lifeboat/internal/format/share"
	"lifeboat/internal/model/event"
)

// A Candidate is a phone that a promise might count.
type Candidate struct {
	Keeper
	Name string
	// Synced is all that the server held when the phone last synced, whether or not the phone kept it.
	Synced event.Spans
	// NeverFreshest is set if it is not sent, or does not keep, all that is new. It only adds its symbols.
	NeverFreshest bool
}

// A Promise says that any so many of some phones return every page up to the last sync of the freshest among them.
type Promise struct {
	Needed              int // zero if no promise holds
	NeededForEssentials int
	Counted             []Candidate
	// Until is set where phones have no room for all that closed while others were away. The promise then holds only
	// up to this stamp, in Unix seconds.
	Until int64
	// FirstShort is then the first page that takes more phones.
	FirstShort event.Span
}

// Promise works out the fewest phones that are sure to be enough, and which phones count.
//
// oldBefore, in Unix seconds, is as long ago as a counted phone may have been away. A phone must have its part of every
// thick page that is older, or it is not counted. It may lack a newer page, which can shorten the promise: see Until.
func (t *Tally) Promise(phones []Candidate, oldBefore int64, openedAt func(event.Term) int64) Promise {
	thick := t.Thick()
	due := t.pages.Where(func(i int) bool { return t.thick(i) && t.pages[i].Time < oldBefore })
	counted := t.counted(phones, thick, due)
	if !slices.ContainsFunc(counted, func(c Candidate) bool { return !c.NeverFreshest }) {
		return Promise{} // there is no sync for it to reach up to
	}
	owed := t.owed(counted)
	firsts := t.stretches(counted, thick, due, owed)
	takes := make([]counts, len(firsts)) // how many phones each stretch takes, as things stand
	needed := counts{1, 1}
	for n, i := range firsts {
		span := t.pages[i].Span
		for _, layer := range share.Layers {
			if owed.Covers(span) {
				takes[n][layer] = worstCase(counted, span, layer)
			}
			if t.thick(i) {
				needed[layer] = max(needed[layer], fewest(symbolsOf(counted, span, layer)))
			}
			// A recent page that takes more phones ends the promise, where there is an earlier one to end it at.
			if i == 0 || len(thick) == 0 || t.pages[i].Time < oldBefore {
				needed[layer] = max(needed[layer], takes[n][layer])
			}
		}
	}
	p := Promise{Needed: slices.Max(needed[:]), NeededForEssentials: needed[share.Essentials], Counted: counted}
	if p.Needed > len(counted) {
		return Promise{}
	}
	for n, i := range firsts {
		if slices.Max(takes[n][:]) > p.Needed {
			before := t.begins(i, openedAt)
			p.FirstShort = cmp.Or(p.FirstShort, t.pages[i].Span)
			p.Until = min(cmp.Or(p.Until, before), before)
		} else {
			p.NeededForEssentials = max(p.NeededForEssentials, takes[n][share.Essentials])
		}
	}
	return p
}

// begins is a time before which nothing in a page was stamped. It is never zero. Terms can overlap, so the page
// before it tells that only if it is of the same term.
func (t *Tally) begins(page int, openedAt func(event.Term) int64) int64 {
	term := t.pages[page].Span.Term
	previous := &t.pages[page-1]
	if previous.Span.Term == term {
		return max(1, min(previous.Time, t.pages[page].Time))
	}
	return max(1, openedAt(term))
}

// counted is the phones that have their part of every page that is due, and of some thick page if there is one.
// One that lacks any of its last sync that is in no page yet is never the freshest, since no symbols can make up for that.
func (t *Tally) counted(phones []Candidate, thick, due event.Spans) (counted []Candidate) {
	paged := t.pages.Spans()
	for _, c := range phones {
		if !c.Proved {
			c.Shares = nil
		}
		if len(c.Synced.Minus(c.Whole).Minus(paged)) > 0 {
			c.NeverFreshest = true
		}
		its := c.Shares.Layer(share.Essentials).Intersect(c.Shares.Layer(share.Rest)).Union(t.whole(c.Whole))
		if len(due.Minus(its)) == 0 && (len(thick) == 0 || len(thick.Intersect(its)) > 0) {
			counted = append(counted, c)
		}
	}
	return counted
}

// owed is the pages for which the promise rests on other phones: some phone has synced past them, and has no
// plain copy. A set may have none but phones that are never the freshest, so each of those is taken to have synced past
// every page before the newest that it knows.
func (t *Tally) owed(phones []Candidate) event.Spans {
	var lacked event.Spans
	for _, c := range phones {
		if !c.NeverFreshest {
			lacked = lacked.Union(c.Synced.Minus(c.Whole))
		} else if known := c.Synced.Union(c.Whole); len(known) > 0 {
			newest := known[len(known)-1].Last()
			lacked = lacked.Union(t.pages.Where(func(i int) bool { return !newest.Before(t.pages[i].Span.Last()) }).Minus(c.Whole))
		}
	}
	return t.pages.Where(func(i int) bool { return lacked.Overlaps(t.pages[i].Span) })
}

// whole is the pages that a set covers.
func (t *Tally) whole(set event.Spans) (pages event.Spans) {
	for _, span := range set {
		for from, to := range t.pages.covered(event.Spans{span}) {
			pages = pages.Extend(event.Span{Term: span.Term, From: t.pages[from].Span.From, To: t.pages[to-1].Span.To})
		}
	}
	return pages
}

// stretches is the first page of each stretch over which no phone's holdings, and none of some sets, change.
func (t *Tally) stretches(phones []Candidate, sets ...event.Spans) (firsts []int) {
	for _, c := range phones {
		sets = append(sets, c.Whole)
		for _, h := range c.Shares {
			sets = append(sets, h.Spans)
		}
	}
	starts := make([]bool, len(t.pages)+1)
	starts[0] = true
	for _, set := range sets {
		for from, to := range t.pages.covered(set) {
			starts[from] = true
			starts[to] = true
		}
	}
	for i := range t.pages {
		if starts[i] {
			firsts = append(firsts, i)
		}
	}
	return firsts
}

// symbolsOf is the size of each phone's share of a block, for those that have one.
func symbolsOf(phones []Candidate, page event.Span, layer share.Layer) (symbols []int) {
	for _, c := range phones {
		if count := c.Shares.OfBlock(page, layer); count > 0 {
			symbols = append(symbols, count)
		}
	}
	return symbols
}

// worstCase is how many phones it takes, whichever they are, to return a block. Any set with a plain copy in it will
// do, so the worst is among the others.
func worstCase(phones []Candidate, page event.Span, layer share.Layer) int {
	var symbols []int
	for _, c := range phones {
		if !c.Whole.Covers(page) {
			symbols = append(symbols, c.Shares.OfBlock(page, layer))
		}
	}
	return fewest(symbols)
}

// fewest is how many of the smallest shares it takes to decode. If all are too few, it is one more than there are.
func fewest(symbols []int) int {
	slices.Sort(symbols)
	sum := 0
	for i, count := range symbols {
		sum += count
		if sum >= share.Enough {
			return i + 1
		}
	}
	return len(symbols) + 1
}
