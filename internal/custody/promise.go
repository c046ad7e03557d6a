package custody

import (
	"maps"
	"slices"

	"lifeboat/internal/event"
	"lifeboat/internal/share"
)

// A Candidate is a phone that a promise might count.
type Candidate struct {
	Keeper
	Name string
	// SentLess is set if it is not sent, or does not keep, all that is new. It adds its symbols, and is never the freshest.
	SentLess bool
}

// A Promise says that any so many of some phones return every page up to the last sync of the freshest among them.
type Promise struct {
	Needed              int // zero if no promise holds
	NeededForEssentials int
	Counted             []Candidate
	// Until is set where phones have no room for all that closed while others were away. The promise then holds only
	// up to this stamp, in Unix seconds.
	Until int64
}

// Promise works out the least that can be promised. A phone is counted if it has its part of every thick page that was
// stamped before a time, in Unix seconds, which is as long ago as a counted phone may have been away.
func (t *Tally) Promise(phones []Candidate, oldBefore int64) (p Promise) {
	thick := t.Thick()
	due := t.pages.Where(func(i int) bool { return t.thick(i) && t.pages[i].Time < oldBefore })
	var has []event.Spans
	for _, c := range phones {
		if !c.Proved {
			c.Shares = nil
		}
		its := c.Shares.Layer(share.Essentials).Intersect(c.Shares.Layer(share.Rest)).Union(t.whole(c.Whole))
		if len(due.Minus(its)) == 0 && (len(thick) == 0 || len(thick.Intersect(its)) > 0) {
			p.Counted = append(p.Counted, c)
			has = append(has, its)
		}
	}
	if len(p.Counted) == 0 {
		return Promise{}
	}
	needed := counts{1, 1}
	recent := map[int]int{} // how many phones each stretch of recent pages takes, by its first page
	for _, i := range t.stretches(p.Counted, thick, due) {
		span := t.pages[i].Span
		old := t.pages[i].Time < oldBefore || len(thick) == 0
		for _, layer := range share.Layers {
			exact := worstCase(p.Counted, has, span, layer)
			recent[i] = max(recent[i], exact)
			if t.thick(i) {
				needed[layer] = max(needed[layer], fewest(symbolsOf(p.Counted, span, layer)))
			} else if old {
				needed[layer] = max(needed[layer], exact)
			}
		}
	}
	p.NeededForEssentials = needed[share.Essentials]
	p.Needed = max(needed[share.Essentials], needed[share.Rest])
	if p.Needed > len(p.Counted) {
		return Promise{}
	}
	for _, i := range slices.Sorted(maps.Keys(recent)) {
		if recent[i] > p.Needed {
			p.Until = t.pages[max(0, i-1)].Time
			break
		}
	}
	return p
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
		if count := c.Shares.Count(event.Spans{page}, layer); count > 0 {
			symbols = append(symbols, count)
		}
	}
	return symbols
}

// worstCase is how many phones it takes, whichever they are, to return a block if the freshest of them has synced
// since it closed. Any set with a plain copy in it will do, so the worst is among the others.
func worstCase(phones []Candidate, has []event.Spans, page event.Span, layer share.Layer) int {
	var symbols []int
	owed := false
	for i, c := range phones {
		if c.Whole.Covers(page) {
			continue
		}
		symbols = append(symbols, c.Shares.Count(event.Spans{page}, layer))
		its := has[i]
		owed = owed || !c.SentLess && len(its) > 0 && !its[len(its)-1].Last().Before(page.Last())
	}
	if !owed {
		return 0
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
