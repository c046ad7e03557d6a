package ledger

import (
	"math"
	"slices"
	"sync"

	"lifeboat/internal/event"
)

// Stamps returns a function that gives any entity's entries by position, second stamps included. It is for a reader of
// many charts: the pages that are in memory are sorted by entity once, and not searched for each.
func (v *View) Stamps() func(event.Entity) ([]event.Entry, error) {
	filed := *v
	for n := len(filed.sheets); n > 0 && filed.sheets[n-1].base == nil; n-- {
		filed.sheets = filed.sheets[:n-1]
	}
	newest := sync.OnceValue(func() map[event.Entity][]*event.Entry {
		byEntity := map[event.Entity][]*event.Entry{}
		for _, s := range v.sheets[len(filed.sheets):] {
			for _, e := range event.Pointers(s.entries) {
				for _, entity := range e.Entities {
					byEntity[entity] = append(byEntity[entity], e)
				}
			}
		}
		return byEntity
	})
	return func(entity event.Entity) ([]event.Entry, error) {
		number, known := v.files.charts.find(entity)
		if !known {
			number = math.MaxUint32
		}
		entries, err := filed.chain(entity, number)
		entries = slices.Grow(entries, len(newest()[entity]))
		for _, e := range newest()[entity] {
			entries = append(entries, *e)
		}
		return entries, err
	}
}

// Charts is like Stamps, but its function gives an entity's share of what Stretches does.
func (v *View) Charts() func(event.Entity) ([]event.Entry, error) {
	stamps := v.Stamps()
	return func(entity event.Entity) ([]event.Entry, error) {
		entries, err := stamps(entity)
		leftOut := func(e event.Entry) bool { return e.Body == nil || v.Sure && !v.order.Placed(&e) }
		return slices.DeleteFunc(v.order.Arrange(entries), leftOut), err
	}
}
