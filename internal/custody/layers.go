package custody

import "lifeboat/internal/event"

// Layers counts copies by position: Layers[n] is the positions that more than n of the added sets hold.
type Layers []event.Spans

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
