package cabinet

import (
	"cmp"
	"slices"

	"lifeboat/internal/event"
	"lifeboat/internal/pack"
)

// The event that links two boots is usually in some other chart, so a server can know an order that one chart does not show.

func orderKey(entity event.Entity) string { return chartKey(entity) + "/order" }

// noteOrder remembers the order of a server's chart, in the rare case that it is not that of the positions.
func (c *Cabinet) noteOrder(entity event.Entity, history []event.Entry) {
	positions := make([]event.Position, len(history))
	for i := range history {
		positions[i] = history[i].Position
	}
	if slices.IsSortedFunc(positions, event.Position.Compare) {
		c.store.Delete(orderKey(entity))
	} else {
		c.store.Put(orderKey(entity), pack.Record(positions))
	}
}

// asServed gives the entries that the server's last chart had the order that they had there. The others stay where they are.
func (c *Cabinet) asServed(entity event.Entity, history []event.Entry) []event.Entry {
	var positions []event.Position
	if pack.Load(c.store, orderKey(entity), &positions) != nil {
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
			history[i], served = served[0], served[1:]
		}
	}
	return history
}
