package pool

import (
	"slices"

	"lifeboat/internal/format/share"
	"lifeboat/internal/model/event"
)

// Coded is the positions of which the phone has any symbol.
func (h Holding) Coded() (spans event.Spans) {
	for _, it := range h.Shares {
		spans = spans.Extend(it.Block.Span)
	}
	return spans
}

// A sealed names one sealing of a page. Symbols of two sealings are no use to each other.
type sealed struct {
	span event.Span
	seal uint64
	// large is set for one large body. It is a single block, which counts here as both of a page's.
	large bool
}

// counts is how many symbols of each layer each enrolment has, by its place among the phones.
type counts [len(share.Layers)][]uint8

// coded is the symbols that some phones have between them.
type coded struct {
	pages map[sealed]*counts
	large event.Spans
	place []int // by phone: that of the first phone with its enrolment
}

func codedPages(phones []Holding) coded {
	c := coded{pages: map[sealed]*counts{}}
	first := map[event.PhoneID]int{}
	for i, h := range phones {
		if _, seen := first[h.Enrolment]; !seen {
			first[h.Enrolment] = i
		}
		place := first[h.Enrolment]
		c.place = append(c.place, place)
		c.large = c.large.Union(h.Large)
		for _, it := range h.Shares {
			key := sealed{it.Block.Span, it.Block.Seal, it.Block.Layer == share.Large}
			page := c.pages[key]
			if page == nil {
				page = &counts{make([]uint8, len(phones)), make([]uint8, len(phones))}
				c.pages[key] = page
			}
			for _, layer := range share.Layers {
				if key.large || layer == it.Block.Layer {
					page[layer][place] = max(page[layer][place], uint8(it.Count))
				}
			}
		}
	}
	return c
}

// decodes reports whether every layer up to one would decode without some places, and then without so many of the
// largest shares that are left.
func (page *counts) decodes(upTo share.Layer, without []int, largest int) bool {
	for _, layer := range page[:upTo+1] {
		left := slices.Clone(layer)
		for _, place := range without {
			left[place] = 0
		}
		for range largest {
			left[slices.Index(left, slices.Max(left))] = 0
		}
		symbols := 0
		for _, count := range left {
			symbols += int(count)
		}
		if symbols < share.Enough {
			return false
		}
	}
	return true
}

// addTo gives the positions that outlive so many losses, in symbols or in each phone's plain copies.
func (c coded) addTo(plain []event.Spans, upTo share.Layer, losses int) event.Spans {
	found := inMoreThan(losses, plain)
	var decoded []event.Span
	for key, page := range c.pages {
		var leftOut event.Spans
		if upTo == share.Rest && !key.large {
			leftOut = c.large
		}
		if page.decodes(upTo, nil, losses) {
			decoded = append(decoded, event.Spans{key.span}.Minus(leftOut)...)
			continue
		}
		if losses == 0 || found.Covers(key.span) {
			continue
		}
		// The losses that take a position's few plain copies may not be those that take most of its symbols.
		for _, stretch := range stretches(key.span, plain) {
			var holders []int
			for i, held := range plain {
				if held.Covers(stretch) {
					holders = append(holders, c.place[i])
				}
			}
			if len(holders) <= losses && page.decodes(upTo, holders, losses-len(holders)) {
				decoded = append(decoded, event.Spans{stretch}.Minus(leftOut)...)
			}
		}
	}
	return found.Union(event.SpansOf(decoded...))
}

// stretches cuts a span wherever one of the sets begins or ends.
func stretches(span event.Span, sets []event.Spans) (parts []event.Span) {
	starts := []uint32{span.From, span.To + 1}
	for _, set := range sets {
		for _, s := range set.Within(span) {
			starts = append(starts, s.From, s.To+1)
		}
	}
	slices.Sort(starts)
	starts = slices.Compact(starts)
	for i, from := range starts[:len(starts)-1] {
		parts = append(parts, event.Span{Term: span.Term, From: from, To: starts[i+1] - 1})
	}
	return parts
}
