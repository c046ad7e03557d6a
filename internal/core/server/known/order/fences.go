package order

import (
	"slices"

	"lifeboat/internal/model/event"
)

// An edge can come from an id that somebody typed, and so name a counter that its phone has yet to reach. Following it
// would pull that phone's next writes before records that were safe long before them. So the server that stamps the first of
// those notes a fence on it.

// A Fence says that an event was written after a position was stamped. No entry up to there depends on that event, or on
// a later one of its boot, whatever it names.
type Fence struct {
	First event.ID
	After event.Position
}

// FenceOf gives the one that is noted on an entry.
func FenceOf(e *event.Entry) (_ Fence, has bool) {
	after, has := e.WrittenAfter()
	return Fence{e.ID, after}, has
}

// AddFence may be told of one any number of times.
func (x *Index) AddFence(f Fence) {
	if l := x.laneOf(f.First); !slices.Contains(l.fences, f) {
		l.fences = append(l.fences, f)
		if _, awaits := x.awaits(l.furthest, f.First); !awaits {
			l.furthest = Cause{} // or it would hide the next mistake
		}
		x.frozen, x.pulling.void = nil, true
	}
}

// fenced is as much of a named event's boot as the entry at a position can depend on. The counter may be 0.
func (x *Index) fenced(named event.ID, from event.Position) event.ID {
	if l := x.lanes[named.OfBoot()]; l != nil {
		for _, f := range l.fences {
			if !f.After.Before(from) {
				named.Counter = min(named.Counter, f.First.Counter-1)
			}
		}
	}
	return named
}

// Awaiting gives the positions of the entries that would pull an event which has no stamp yet, the last first.
func (x *Index) Awaiting(id event.ID) (positions []event.Position) {
	l := x.lanes[id.OfBoot()]
	if l == nil {
		return nil
	}
	for _, causes := range [][]Cause{l.waiting, x.pulling.unfollowed} {
		for _, c := range causes {
			if at, awaits := x.awaits(c, id); awaits {
				positions = append(positions, at)
			}
		}
	}
	slices.SortFunc(positions, func(a, b event.Position) int { return b.Compare(a) })
	return slices.Compact(positions)
}

// FurthestAwaiting is quick, and gives the one of those that names the highest counter.
func (x *Index) FurthestAwaiting(id event.ID) (at event.Position, awaits bool) {
	if l := x.lanes[id.OfBoot()]; l != nil {
		return x.awaits(l.furthest, id)
	}
	return at, false
}

func (x *Index) awaits(c Cause, id event.ID) (at event.Position, awaits bool) {
	if c.Earlier.OfBoot() != id.OfBoot() || c.Earlier.Counter < id.Counter || c.Later.OfBoot() == id.OfBoot() {
		return at, false
	}
	at, stamped := x.First(c.Later)
	return at, stamped && x.fenced(id, at) == id
}
