package order

import (
	"slices"

	"lifeboat/internal/model/event"
)

// Relink takes entries in the order in which several charts' own places list them. It gives their indexes in the order that
// the counters and links among them demand, or nil if that is the same. An entry may be there twice, side by side.
func Relink(listed []*event.Entry) (indexes []int) {
	x := NewIndex()
	places := make([]event.Position, len(listed))
	for i, e := range listed {
		if places[i] = (event.Position{Term: 1, Seq: uint32(i + 1)}); i > 0 && e.ID == listed[i-1].ID {
			places[i] = places[i-1]
		}
		if e.ID.Phone != 0 {
			x.Add(e.ID, places[i])
			x.Link(e.ID, e.After)
		}
	}
	o := x.Order()
	if !o.AnyAway() {
		return nil
	}
	for i := range listed {
		indexes = append(indexes, i)
	}
	slices.SortStableFunc(indexes, func(a, b int) int { return o.Compare(places[a], places[b]) })
	return indexes
}
