package order

import (
	"slices"
	"sort"

	"lifeboat/internal/model/event"
)

// A Placement is consecutive entries that an import has listed at consecutive places. A page that is imported again is
// one placement, so the order stays small however much is imported.
type Placement struct {
	Span  event.Span
	First event.Place
}

// placeOf returns the place of the nth entry, from 0. Entries that return to lost positions take one each, and those
// that are fitted in ahead of a position all share it.
func (p Placement) placeOf(n int) event.Place {
	place := p.First
	if place.Ahead == 0 {
		place.Position.Seq += uint32(n)
	} else {
		place.Ahead -= uint64(n)
	}
	return place
}

// Placements is in order of position, and none overlap.
type Placements []Placement

// search returns the index of the first placement that does not end before a position.
func (all Placements) search(at event.Position) int {
	return sort.Search(len(all), func(i int) bool { return !all[i].Span.Last().Before(at) })
}

// Place returns where an import has listed the entry at a position, or else that position.
func (all Placements) Place(at event.Position) event.Place {
	if i := all.search(at); i < len(all) && all[i].Span.Covers(at.Span()) {
		return all[i].placeOf(int(at.Seq - all[i].Span.From))
	}
	return event.PlaceAt(at)
}

// With adds one entry's place, unless it has one. Like append, it may reuse the slice.
func (all Placements) With(at event.Position, place event.Place) Placements {
	i := all.search(at)
	if i < len(all) && all[i].Span.Covers(at.Span()) {
		return all
	}
	if i > 0 {
		before := &all[i-1]
		if before.Span.Term == at.Term && before.Span.To+1 == at.Seq && before.placeOf(before.Span.Len()) == place {
			before.Span.To++
			return all
		}
	}
	return slices.Insert(all, i, Placement{Span: at.Span(), First: place})
}

// Between returns the positions of the entries that are placed after one place, up to and including another.
func (all Placements) Between(after, through event.Place) (positions event.Spans) {
	for _, p := range all {
		countUpTo := func(bound event.Place) uint32 {
			return uint32(sort.Search(p.Span.Len(), func(n int) bool { return p.placeOf(n).Compare(bound) > 0 }))
		}
		if from, to := countUpTo(after), countUpTo(through); from < to {
			positions = positions.Extend(event.Span{Term: p.Span.Term, From: p.Span.From + from, To: p.Span.From + to - 1})
		}
	}
	return positions
}

// Place notes that an import has listed one of an event's stamps at an earlier place.
func (x *Index) Place(id event.ID, at event.Position, place event.Place) {
	if x.placements.Place(at) != place {
		x.placements = x.placements.With(at, place)
		x.frozen, x.pulling.void = nil, true
	}
	if id.Phone != 0 {
		x.boot(id).placed = true
		x.touch(id.Phone)
	}
}

// Overtaken returns the place of the next event of the same phone that has a stamp, for an entry that is yet to be added.
func (x *Index) Overtaken(e *event.Entry) (by event.Place, overtaken bool) {
	if e.ID.Phone == 0 {
		return by, false
	}
	by, overtaken = x.overtakenByLink(e.ID)
	if branch, has := x.overtakenByBranch(e); has && (!overtaken || branch.Compare(by) < 0) {
		return branch, true
	}
	return by, overtaken
}

func (x *Index) overtakenByLink(id event.ID) (by event.Place, overtaken bool) {
	if b := x.boots[id.OfBoot()]; b != nil && b.highest > id.Counter {
		return x.placements.Place(b.firstAfter(id.Counter)), true
	} else if b != nil && b.tip && !x.dirty[id.Phone] {
		return by, false
	}
	by = event.PlaceAt(never)
	for _, next := range x.byPhone[id.Phone] {
		if next.after.OfBoot() == id.OfBoot() && next.after.Counter >= id.Counter && next.highest > 0 {
			by, overtaken = earlier(by, x.placements.Place(next.firstAfter(0))), true
		}
	}
	return by, overtaken
}

func earlier(a, b event.Place) event.Place {
	if b.Compare(a) < 0 {
		return b
	}
	return a
}
