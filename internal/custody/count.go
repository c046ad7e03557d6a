package custody

import (
	"maps"
	"slices"

	"lifeboat/internal/event"
)

// A Count says how many sets hold each position. Unlike Layers, it has no upper limit.
type Count struct {
	from   []event.Position // where the number changes, in order
	copies []int            // the number from there on
}

// CountOf counts some phones' sets.
func CountOf(sets []event.Spans) Count {
	change := map[event.Position]int{}
	for _, set := range sets {
		for _, span := range set {
			change[span.First()]++
			change[event.Position{Term: span.Term, Seq: span.To + 1}]--
		}
	}
	c := Count{from: slices.SortedFunc(maps.Keys(change), event.Position.Compare)}
	copies := 0
	for _, at := range c.from {
		copies += change[at]
		c.copies = append(c.copies, copies)
	}
	return c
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
