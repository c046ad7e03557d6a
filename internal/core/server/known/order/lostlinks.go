package order

import (
	"maps"
	"slices"

	"lifeboat/internal/model/event"
)

// Exports up to 0.6.0 did not link a phone's boots. If one is imported over a lost page, nothing is left to say that a
// record which was stamped late preceded the next boot's, but the order of the file. Two files can be imported in either
// order, so that is believed only where the phone's clock agrees. Newer exports have the links, and never come here.

// An unlinkedStamp is one that an import has placed, from a file with no links.
type unlinkedStamp struct {
	boot  uint64
	time  int64
	first event.Position
	seen  event.Spans
}

func (x *Index) noteUnlinkedStamp(e *event.Entry) {
	if x.unlinkedStamps[e.ID.Phone] == nil {
		x.unlinkedStamps[e.ID.Phone] = map[event.Position]unlinkedStamp{}
	}
	x.unlinkedStamps[e.ID.Phone][e.Position] = unlinkedStamp{boot: e.ID.Boot, time: e.Time, first: e.FirstStamp(), seen: e.Seen.All}
}

// ceilings returns, for each of a phone's unlinked stamps that the file lists before another boot's with an earlier
// place, that place.
func ceilings(stamps map[event.Position]unlinkedStamp, placements Placements) map[event.Position]event.Place {
	found := map[event.Position]event.Place{}
	var next event.Position
	var floor event.Place // the earliest place among next and those that are known to follow it
	for _, at := range slices.Backward(slices.SortedFunc(maps.Keys(stamps), event.Position.Compare)) {
		place := placements.Place(at)
		switch {
		case at.Term != next.Term, place.Compare(floor) < 0, stamps[at].time > stamps[next].time, stamps[at].seen.Has(stamps[next].first):
			floor = place
		case stamps[at].boot != stamps[next].boot:
			found[at] = floor
		}
		next = at
	}
	return found
}
