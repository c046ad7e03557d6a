package order

import (
	"cmp"
	"maps"
	"slices"

	"lifeboat/internal/model/event"
)

// OfBoot is the ids of the stamped events that have the same boot as an id, by counter.
// The boot of an outside write stands for its idempotency key.
func (x *Index) OfBoot(id event.ID) (ids []event.ID) {
	if l, ok := x.loneOf(id); ok {
		return []event.ID{{Boot: id.Boot, Counter: l.counter}}
	}
	b := x.boots[id.OfBoot()]
	if b == nil {
		return nil
	}
	for counter := range b.stamps(0, b.highest) {
		ids = append(ids, event.ID{Phone: id.Phone, Boot: id.Boot, Counter: counter})
	}
	return ids
}

// SharedKeys is the boots of outside writes that have more than one event, in order.
func (x *Index) SharedKeys() []event.ID {
	return slices.SortedFunc(maps.Keys(x.keys), func(a, b event.ID) int { return cmp.Compare(a.Boot, b.Boot) })
}
