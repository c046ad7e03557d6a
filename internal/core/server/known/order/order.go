package order

import (
	"cmp"
	"slices"

	"lifeboat/internal/model/event"
)

// An Order is the exceptions to position order.
type Order struct {
	Seconds map[event.Position]bool // these apply nothing
	// Placements says where imports have listed entries. Any that has been moved since is where Place says.
	Placements Placements
	// Again has the later stamps of each event that has any, in order, by its first.
	Again map[event.Position][]event.Position
	// Unplaced has the boots, by an id with no counter, whose link to the rest of their phone's events is missing.
	// Up to the given position, their events are listed before others that they may follow.
	Unplaced map[event.ID]event.Position
	Revision uint64 // rises whenever Unplaced changes, or where any moved entry goes

	moves map[event.Position]event.Place // these go before a later event of their phone that was stamped earlier
	pulls pulls                          // and these before an event that depends on them, which has the last word
	// roots has, for each of those boots, the first that it is known to follow from. Boots with one root are in order.
	roots map[event.ID]uint64
	forks []fork // by phone
}

// A fork is what suggests that a phone has been on two disks.
type fork struct {
	phone      event.PhoneID
	certain    bool
	beginnings []event.Term
}

// Forked is the phones, in order, with two boots of which neither follows all of the other. Two boots that each begin a
// disk show that only if one began in a term whose imports are marked as event.Unlinked. In any other, either may be an import.
func (o *Order) Forked(marksUnlinked func(event.Term) bool) (phones []event.PhoneID) {
	for _, f := range o.forks {
		if f.certain || slices.ContainsFunc(f.beginnings, marksUnlinked) {
			phones = append(phones, f.phone)
		}
	}
	return phones
}

// Place is where the entry at a position goes.
func (o *Order) Place(at event.Position) event.Place {
	if place, moved := o.MovedTo(at); moved {
		return place
	}
	return o.Placements.Place(at)
}

// MovedTo is where the entry at a position goes, if that is before an event that was written after it and stamped earlier.
func (o *Order) MovedTo(at event.Position) (place event.Place, moved bool) {
	if place, moved = o.pulls.placeOf(at); !moved {
		place, moved = o.moves[at]
	}
	return place, moved
}

// Moved is the positions of all such entries, in no order.
func (o *Order) Moved() []event.Position {
	moved := slices.Collect(o.pulls.positions())
	for at := range o.moves {
		if _, pulled := o.pulls.placeOf(at); !pulled {
			moved = append(moved, at)
		}
	}
	return moved
}

// Compare orders the entries at two positions as history does.
func (o *Order) Compare(a, b event.Position) int {
	return cmp.Or(o.Place(a).Compare(o.Place(b)), a.Compare(b))
}

// Away reports whether the entry at a position is listed elsewhere.
func (o *Order) Away(at event.Position) bool { return o.AnyAway() && o.Place(at) != event.PlaceAt(at) }

// AnyAway reports whether any entry is listed elsewhere than at its position.
func (o *Order) AnyAway() bool { return len(o.moves)+len(o.pulls.blocks)+len(o.Placements) > 0 }

// Placed reports whether an entry is certain to come after every earlier event of its author.
func (o *Order) Placed(e *event.Entry) bool {
	until, doubtful := o.Unplaced[e.ID.OfBoot()]
	return !doubtful || until.Before(o.Place(e.Position).Position)
}

// Doubts is the positions in part of the history, such as a chart, whose entries may follow others that are listed
// after them. Without those, each author's events are certain to be in order.
func (o *Order) Doubts(history []event.Entry) event.Spans {
	if len(o.Unplaced) == 0 {
		return nil
	}
	var doubts []event.Span
	later := map[event.PhoneID][]uint64{} // the boots of the entries after this one, each by its root
	for _, e := range slices.Backward(history) {
		boots := later[e.ID.Phone]
		root, unplaced := o.roots[e.ID.OfBoot()]
		if !unplaced {
			root = e.ID.Boot
		}
		if !o.Placed(&e) && slices.ContainsFunc(boots, func(boot uint64) bool { return boot != root }) {
			doubts = append(doubts, e.Position.Span())
		} else if !slices.Contains(boots, root) {
			later[e.ID.Phone] = append(boots, root)
		}
	}
	return event.SpansOf(doubts...)
}

// Arrange turns entries in position order into history. It reuses the slice.
func (o *Order) Arrange(entries []event.Entry) []event.Entry {
	if len(o.Seconds) > 0 {
		o.NoteResent(entries, entries)
		entries = slices.DeleteFunc(entries, func(e event.Entry) bool { return o.Seconds[e.Position] })
		for i := range entries {
			entries[i].Again = o.Again[entries[i].Position]
		}
	}
	if o.AnyAway() {
		o.moveAway(entries)
	}
	return entries
}

// moveAway puts in its place each entry that is listed elsewhere than at its position. Those are few, and a sort of all
// would look up two places for each comparison.
func (o *Order) moveAway(entries []event.Entry) {
	var away []event.Entry
	for i := range entries {
		if e := &entries[i]; o.Away(e.Position) {
			e.Moved = new(o.Place(e.Position))
			away = append(away, *e)
		} else if len(away) > 0 {
			entries[i-len(away)] = *e
		}
	}
	compare := func(a, b event.Entry) int { return o.Compare(a.Position, b.Position) }
	slices.SortFunc(away, compare)
	staying := entries[:len(entries)-len(away)]
	for n, e := range slices.Backward(away) {
		at, _ := slices.BinarySearchFunc(staying, e, compare)
		copy(entries[at+n+1:], staying[at:])
		entries[at+n], staying = e, staying[:at]
	}
}

// Arrange turns entries in position order into history, going by those entries alone. An entry with no body takes
// that of its second stamp. It reuses the slice.
func Arrange(entries []event.Entry) []event.Entry {
	if plainlyInOrder(entries) {
		return entries
	}
	return arrangeByIndex(entries)
}

func arrangeByIndex(entries []event.Entry) []event.Entry {
	x := NewIndex()
	bodies := map[event.ID][]byte{}
	for i := range entries {
		e := &entries[i]
		if first, ok := x.First(e.ID); ok && first != e.Position && e.Body != nil {
			bodies[e.ID] = e.Body
		}
		if by, overtaken := e.Overtaken(); overtaken { // the event that overtook it may be on another chart
			x.Place(e.ID, e.Position, by.JustBefore())
		}
		x.addWithoutClock(e) // one chart does not show when a boot began or ended
	}
	for i := range entries {
		if e := &entries[i]; e.Body == nil {
			e.Body = bodies[e.ID]
		}
	}
	return x.Order().Arrange(entries)
}
