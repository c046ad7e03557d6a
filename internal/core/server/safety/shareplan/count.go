package shareplan

import (
	"slices"

	"lifeboat/internal/model/event"
)

// A Count says how many sets hold each position. Unlike Layers, it has no upper limit.
type Count struct {
	from   []event.Position // where the number changes, in order
	copies []int            // the number from there on
}

// CountOf counts some phones' sets, in one sweep over the ends of their spans.
func CountOf(sets []event.Spans) Count {
	terms, spans := termsOf(sets)
	// An edge is its term's place, its sequence number, and a last bit that is set where a span starts. Plain numbers
	// sort several times as fast as positions do.
	edges := make([]uint64, 0, 2*spans)
	for _, set := range sets {
		for _, span := range set {
			place, _ := slices.BinarySearch(terms, span.Term)
			term := uint64(place) << 33
			edges = append(edges, term|uint64(span.From)<<1|1, term|uint64(span.To+1)<<1)
		}
	}
	slices.Sort(edges)
	c := Count{from: make([]event.Position, 0, len(edges)), copies: make([]int, 0, len(edges))}
	copies := 0
	for i, edge := range edges {
		copies += 2*int(edge&1) - 1
		if i+1 == len(edges) || edges[i+1]>>1 != edge>>1 {
			c.from = append(c.from, event.Position{Term: terms[edge>>33], Seq: uint32(edge >> 1)})
			c.copies = append(c.copies, copies)
		}
	}
	return c
}

// termsOf is the terms of some sets, in order, and how many spans they have in all.
func termsOf(sets []event.Spans) (terms []event.Term, spans int) {
	for _, set := range sets {
		spans += len(set)
		for _, span := range set {
			if place, known := slices.BinarySearch(terms, span.Term); !known {
				terms = slices.Insert(terms, place, span.Term)
			}
		}
	}
	return terms, spans
}

// Fewest is the copies of the thinnest position of a span. Different sets may hold different parts of the span.
func (c Count) Fewest(span event.Span) int {
	i, exact := slices.BinarySearchFunc(c.from, span.First(), event.Position.Compare)
	if !exact {
		i--
	}
	if i < 0 {
		return 0
	}
	fewest := c.copies[i]
	for i++; i < len(c.from) && !span.Last().Before(c.from[i]); i++ {
		fewest = min(fewest, c.copies[i])
	}
	return fewest
}
