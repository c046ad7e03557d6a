package chartcache

import (
	"cmp"
	"slices"

	"lifeboat/internal/model/event"
)

// asServed gives the entries that the server's last chart had the order that they had there. The others stay where they are.
// The event that links two boots is usually in some other chart, so a server can know an order that one chart does not show.
func (c *Cache) asServed(entity event.Entity, history []event.Entry) []event.Entry {
	positions := c.Card(entity).Order
	if len(positions) == 0 {
		return history
	}
	rank := map[event.Position]int{}
	for i, at := range positions {
		rank[at] = i + 1
	}
	served := slices.DeleteFunc(slices.Clone(history), func(e event.Entry) bool { return rank[e.Position] == 0 })
	slices.SortFunc(served, func(a, b event.Entry) int { return cmp.Compare(rank[a.Position], rank[b.Position]) })
	for i := range history {
		if rank[history[i].Position] != 0 {
			history[i] = served[0]
			served = served[1:]
		}
	}
	return history
}
