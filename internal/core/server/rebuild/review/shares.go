package review

import (
	"maps"
	"slices"

	"lifeboat/internal/format/run"
	"lifeboat/internal/format/share"
	"lifeboat/internal/model/event"
)

// excludedShares gathers the symbols of pages that a revocation excludes. An old page has no other form, so without
// them its events could never be reviewed. They are kept only in memory, until a closing releases phones from them (traces.go).
type excludedShares struct {
	symbols    map[share.Block]share.Gathering
	sealedLate event.Spans // pages that have no void position, and have decoded to a seal that was made too late
	examined   event.Spans // positions whose bodies have been looked at, in either form
}

// wanted is those of some positions that lie in excluded pages, and have not been examined.
func (x *excludedShares) wanted(held, void event.Spans) event.Spans {
	pages := event.SpansOf(held.Intersect(void.Union(x.sealedLate)).Pages()...)
	return held.Intersect(pages).Minus(x.examined)
}

// add takes a valid share, and whether its proof holds.
func (x *excludedShares) add(phone event.PhoneID, sh share.Share, proved bool) {
	if x.symbols == nil {
		x.symbols = map[share.Block]share.Gathering{}
	}
	x.symbols[sh.Block] = x.symbols[sh.Block].With(share.Held{Phone: phone, Share: sh}, proved)
}

// decoder returns a function, safe on any goroutine, that gives the runs of a page for which enough symbols have come.
// The caller must verify their seals. A page gives its essentials even without its other bodies.
func (x *excludedShares) decoder(page event.Span) func() []run.Run {
	symbols := maps.Clone(x.symbols)
	maps.DeleteFunc(symbols, func(block share.Block, _ share.Gathering) bool { return !page.Covers(block.Span) })
	return func() (runs []run.Run) {
		for _, block := range slices.SortedFunc(maps.Keys(symbols), share.Block.Compare) {
			r, err := symbols[block].Decode()
			if block.Layer != share.Rest {
				if err == nil {
					runs = append(runs, r)
				}
				continue
			}
			block.Layer = share.Essentials
			essentials, errEssentials := symbols[block].Decode()
			if err == nil && errEssentials == nil {
				r.Borrow(essentials)
				runs = append(runs, r)
			}
		}
		return runs
	}
}

// noteExamined drops the symbols that a whole run has made needless.
func (x *excludedShares) noteExamined(set event.Spans) {
	x.examined = x.examined.Union(set)
	maps.DeleteFunc(x.symbols, func(block share.Block, _ share.Gathering) bool { return x.examined.Covers(block.Span) })
}
