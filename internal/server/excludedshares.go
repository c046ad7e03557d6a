package server

import (
	"maps"
	"slices"

	"lifeboat/internal/event"
	"lifeboat/internal/run"
	"lifeboat/internal/share"
)

// excludedShares gathers the symbols of pages that a revocation excludes. An old page has no other form, so without
// them its events could never be reviewed. They are kept only in memory, since no phone is released from them.
type excludedShares struct {
	symbols    map[share.Block][]share.Held
	sealedLate event.Spans // pages that have no void position, and have decoded to a seal that was made too late
	examined   event.Spans // positions whose bodies have been looked at, in either form
}

// wanted is those of some positions that lie in excluded pages, and have not been examined.
func (x *excludedShares) wanted(held, void event.Spans) event.Spans {
	pages := event.SpansOf(held.Intersect(void.Union(x.sealedLate)).Pages()...)
	return held.Intersect(pages).Minus(x.examined)
}

// add takes a proved share. A phone and its clone have the same symbols, so only the longer of theirs is kept.
func (x *excludedShares) add(phone event.PhoneID, sh share.Share) {
	if x.symbols == nil {
		x.symbols = map[share.Block][]share.Held{}
	}
	held := x.symbols[sh.Block]
	if slices.ContainsFunc(held, func(h share.Held) bool { return h.Phone == phone && h.Share.Count() >= sh.Count() }) {
		return
	}
	held = slices.DeleteFunc(slices.Clone(held), func(h share.Held) bool { return h.Phone == phone })
	x.symbols[sh.Block] = append(held, share.Held{Phone: phone, Share: sh})
}

// decoder returns a function, safe on any goroutine, that gives the runs of a page for which enough symbols have come.
// The caller must verify their seals. A page that is all void gives its essentials even without its other bodies.
// One with valid entries does not, since those belong in the history, which takes them only whole.
func (x *excludedShares) decoder(page event.Span, void event.Spans) func() []run.Run {
	symbols := maps.Clone(x.symbols)
	maps.DeleteFunc(symbols, func(block share.Block, _ []share.Held) bool { return !page.Covers(block.Span) })
	return func() (runs []run.Run) {
		for _, block := range slices.SortedFunc(maps.Keys(symbols), share.Block.Compare) {
			if block.Layer == share.Essentials && !void.Covers(block.Span) {
				continue
			}
			r, err := share.Decode(symbols[block])
			if block.Layer != share.Rest {
				if err == nil {
					runs = append(runs, r)
				}
				continue
			}
			block.Layer = share.Essentials
			essentials, errEssentials := share.Decode(symbols[block])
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
	maps.DeleteFunc(x.symbols, func(block share.Block, _ []share.Held) bool { return x.examined.Covers(block.Span) })
}
