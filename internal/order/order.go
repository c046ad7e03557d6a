package order

import (
	"cmp"
	"math"
	"slices"

	"lifeboat/internal/event"
)

// A Place is where an entry goes in history: at a position, or just before the entry that is there.
type Place struct {
	Position event.Position
	rank     uint64 // among the events moved before that entry: the depth of the boot, then the counter
}

// Compare orders places.
func (p Place) Compare(q Place) int {
	return cmp.Or(p.Position.Compare(q.Position), cmp.Compare(p.rank, q.rank))
}

// An Order is the exceptions to position order.
type Order struct {
	Seconds map[event.Position]bool  // these apply nothing
	Moves   map[event.Position]Place // these go before a later event of their phone that was stamped earlier
}

// Place is where the entry at a position goes.
func (o *Order) Place(at event.Position) Place {
	if place, moved := o.Moves[at]; moved {
		return place
	}
	return Place{Position: at, rank: math.MaxUint64}
}

// Arrange turns entries in position order into history. It reuses the slice.
func (o *Order) Arrange(entries []event.Entry) []event.Entry {
	if len(o.Seconds) > 0 {
		entries = slices.DeleteFunc(entries, func(e event.Entry) bool { return o.Seconds[e.Position] })
	}
	if len(o.Moves) > 0 {
		slices.SortFunc(entries, func(a, b event.Entry) int { return o.Place(a.Position).Compare(o.Place(b.Position)) })
	}
	return entries
}

// Arrange turns entries in position order into history, going by those entries alone. An entry with no body takes
// that of its second stamp. It reuses the slice.
func Arrange(entries []event.Entry) []event.Entry {
	x, bodies := NewIndex(), map[event.ID][]byte{}
	for i := range entries {
		e := &entries[i]
		if first, ok := x.First(e.ID); ok && first != e.Position && e.Body != nil {
			bodies[e.ID] = e.Body
		}
		x.Add(e.ID, e.Position)
		x.Link(e.ID, e.After)
	}
	for i := range entries {
		if e := &entries[i]; e.Body == nil {
			e.Body = bodies[e.ID]
		}
	}
	return x.Order().Arrange(entries)
}

// never is later than every position.
var never = event.Position{Term: math.MaxUint64}

// movesOf walks each line of a phone's boots from its newest event back, carrying the earliest stamp met so far.
// An event stamped after that has to move.
func movesOf(boots []*boot) map[event.Position]Place {
	w := walk{children: map[event.ID][]*boot{}, moves: map[event.Position]Place{}}
	known := map[event.ID]bool{}
	for _, b := range boots {
		known[b.id] = true
		w.children[bootOf(b.after)] = append(w.children[bootOf(b.after)], b)
	}
	for _, b := range boots {
		if !known[bootOf(b.after)] {
			w.earliest(b, 0)
		}
	}
	return w.moves
}

type walk struct {
	children map[event.ID][]*boot
	moves    map[event.Position]Place
}

// earliest is the earliest stamp in a boot or in any that follow from it.
func (w *walk) earliest(b *boot, depth uint64) event.Position {
	children := w.children[b.id]
	slices.SortFunc(children, func(a, b *boot) int { return cmp.Compare(b.after.Counter, a.after.Counter) })
	floor := never
	follow := func(counter uint32) {
		for ; len(children) > 0 && children[0].after.Counter >= counter; children = children[1:] {
			if at := w.earliest(children[0], depth+1); at.Before(floor) {
				floor = at
			}
		}
	}
	for _, c := range slices.Backward(b.chunks) {
		follow(c.base + chunkSize - 1)
		if (len(children) == 0 || children[0].after.Counter < c.base) && c.rises() && c.high.Before(floor) {
			floor = c.low
			continue
		}
		for i, at := range slices.Backward(c.stamps[:]) {
			if at.Seq == 0 {
				continue
			}
			counter := c.base + uint32(i)
			if follow(counter); at.Before(floor) {
				floor = at
			} else {
				w.moves[at] = Place{Position: floor, rank: depth<<32 | uint64(counter)}
			}
		}
	}
	follow(0)
	return floor
}

// rises reports whether the chunk's stamps are in the order of their counters, and remembers it if so.
func (c *chunk) rises() bool {
	if c.low.Seq != 0 {
		return true
	}
	var low, high event.Position
	for _, at := range c.stamps {
		if at.Seq == 0 {
			continue
		}
		if at.Before(high) {
			return false
		}
		low, high = cmp.Or(low, at), at
	}
	c.low, c.high = low, high
	return true
}
