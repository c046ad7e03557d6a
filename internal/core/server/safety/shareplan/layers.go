package shareplan

import "lifeboat/internal/model/event"

// Layers counts copies by position: Layers[n] is the positions that more than n of the added sets hold.
type Layers []event.Spans

// LayersOf counts many phones' sets at once. Adding them one by one would go over all the earlier ones each time,
// which takes seconds once thousands of phones keep scattered copies.
func LayersOf(sets []event.Spans, layers int) Layers {
	l := make(Layers, layers)
	count := CountOf(sets)
	for i, from := range count.from {
		for n := range min(count.copies[i], layers) {
			// Every span has an end, so a stretch with copies is followed by another of its term.
			l[n] = l[n].Extend(event.Span{Term: from.Term, From: from.Seq, To: count.from[i+1].Seq - 1})
		}
	}
	return l
}

// Add counts one more phone's positions.
func (l Layers) Add(set event.Spans) {
	if len(set) == 0 {
		return
	}
	for n := len(l) - 1; n > 0; n-- {
		l[n] = l[n].Union(l[n-1].Intersect(set))
	}
	l[0] = l[0].Union(set)
}

// Top is the positions that have as many copies as there are layers.
func (l Layers) Top() event.Spans { return l[len(l)-1] }
