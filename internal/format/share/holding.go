package share

import (
	"cmp"
	"slices"

	"lifeboat/internal/model/event"
)

// A Holding is the blocks of one layer of which a phone has the same number of symbols.
type Holding struct {
	_     struct{} `cbor:",toarray"`
	Layer Layer
	Count int
	Spans event.Spans
	// Seals is the sum of the blocks' seals, modulo 2⁶⁴. A server that has the pages can tell from it whether the
	// shares are of the seals that it has, without being sent a list of thousands.
	Seals uint64
}

// Holdings is all of a phone's shares. Most have the same count, so it is short however long the mission.
type Holdings []Holding

// Sum adds up items, which must be in order.
func Sum(items []Item) (all Holdings) {
	for _, it := range items {
		i := slices.IndexFunc(all, func(h Holding) bool { return h.Layer == it.Block.Layer && h.Count == it.Count })
		if i < 0 {
			i = len(all)
			all = append(all, Holding{Layer: it.Block.Layer, Count: it.Count})
		}
		all[i].Spans = all[i].Spans.Extend(it.Block.Span)
		all[i].Seals += it.Block.Seal
	}
	slices.SortFunc(all, func(a, b Holding) int { return cmp.Or(cmp.Compare(a.Layer, b.Layer), b.Count-a.Count) })
	return all
}

// Count is the most symbols that are held of a layer of any block that has some of the given positions of one page.
func (all Holdings) Count(of event.Spans, layer Layer) (count int) {
	for _, h := range all {
		if h.Layer == layer && h.Count > count && h.Spans.Overlaps(of.Hull()) && slices.ContainsFunc(of, h.Spans.Overlaps) {
			count = h.Count
		}
	}
	return min(count, Half)
}

// OfBlock is how many symbols are held of the block with some positions. Two parts of a page can have positions in common,
// so a share of its neighbour does not count.
func (all Holdings) OfBlock(block event.Span, layer Layer) (count int) {
	for _, h := range all {
		if h.Layer == layer && h.Count > count && h.Spans.Covers(block) {
			count = h.Count
		}
	}
	return min(count, Half)
}

// Overlaps reports whether any symbol is held of a span.
func (all Holdings) Overlaps(span event.Span) bool {
	return slices.ContainsFunc(all, func(h Holding) bool { return h.Spans.Overlaps(span) })
}

// Spans is the positions of which any symbol is held.
func (all Holdings) Spans() (spans event.Spans) {
	for _, h := range all {
		spans = spans.Union(h.Spans)
	}
	return spans
}

// Valid reports whether a holding that may have come from anyone has a possible shape.
func (h Holding) Valid() bool { return h.Layer <= Large && h.Count > 0 && h.Count <= Half }

// Layer is the positions of which any symbol of one layer is held.
func (all Holdings) Layer(layer Layer) (spans event.Spans) {
	for _, h := range all {
		if h.Layer == layer {
			spans = spans.Union(h.Spans)
		}
	}
	return spans
}

// Split parts the shares of pages from those of large bodies.
func (all Holdings) Split() (ofPages, ofLarge Holdings) {
	for _, h := range all {
		if h.Layer == Large {
			ofLarge = append(ofLarge, h)
		} else {
			ofPages = append(ofPages, h)
		}
	}
	return ofPages, ofLarge
}

// A Trim releases a phone from all but its first symbols of some blocks.
type Trim struct {
	_     struct{} `cbor:",toarray"`
	Layer Layer
	Count int // how many stay
	Spans event.Spans
}

// After is the holdings once some trims have been carried out. Their sums of seals then mean nothing.
func (all Holdings) After(trims []Trim) Holdings {
	for _, t := range trims {
		var left Holdings
		for _, h := range all {
			if h.Layer == t.Layer && h.Count > t.Count {
				left = append(left, Holding{Layer: h.Layer, Count: t.Count, Spans: h.Spans.Intersect(t.Spans)})
				h.Spans = h.Spans.Minus(t.Spans)
			}
			left = append(left, h)
		}
		all = slices.DeleteFunc(left, func(h Holding) bool { return h.Count == 0 || len(h.Spans) == 0 })
	}
	return all
}
