package ledger

import (
	"slices"
	"sync"

	"lifeboat/internal/model/event"
)

// ForFewCharts has a new view search the pages that are in memory for each chart that is read, and returns it. After an
// outage those hold tens of thousands of entries, and sorting them all would cost more than the reads.
func (v *View) ForFewCharts() *View {
	v.fewCharts = true
	return v
}

// chains returns a function that finds any entity's chain. For a reader of many charts, the pages that are in
// memory are sorted by entity once, and not searched for each.
func (v *View) chains() func(event.Entity) chain {
	filed := v.decodedPages
	for !v.fewCharts && len(filed) > 0 && filed[len(filed)-1].base == nil {
		filed = filed[:len(filed)-1]
	}
	newest := sync.OnceValue(func() map[event.Entity][]*event.Entry {
		byEntity := map[event.Entity][]*event.Entry{}
		for _, s := range v.decodedPages[len(filed):] {
			for _, e := range event.Pointers(s.entries) {
				for _, entity := range e.Entities {
					byEntity[entity] = append(byEntity[entity], e)
				}
			}
		}
		return byEntity
	})
	return func(entity event.Entity) chain {
		return chain{view: v, entity: entity, decodedPages: v.files.pagesOf(filed, entity), newest: newest()[entity]}
	}
}

// Stamps reads any entity's entries by position, second stamps included.
func (v *View) Stamps() event.ChartReader {
	chainOf := v.chains()
	return func(entity event.Entity, thin event.Thinner) ([]event.Entry, error) {
		return chainOf(entity).stamps(thin, nil)
	}
}

// Charts reads any entity's entries in history order, even those whose bodies are missing or whose place is not known.
func (v *View) Charts() event.ChartReader {
	chainOf := v.chains()
	return func(entity event.Entity, thin event.Thinner) ([]event.Entry, error) {
		entries, _, err := chainOf(entity).history(thin, nil)
		return entries, err
	}
}

// PlacedCharts is Charts without the entries that may follow others which are listed after them.
func (v *View) PlacedCharts() event.ChartReader {
	chainOf := v.chains()
	return func(entity event.Entity, thin event.Thinner) ([]event.Entry, error) {
		entries, doubtsAmong, err := chainOf(entity).history(thin, nil)
		if err != nil {
			return nil, err
		}
		doubts := doubtsAmong(entries)
		return slices.DeleteFunc(entries, func(e event.Entry) bool { return doubts.Has(e.Position) }), nil
	}
}

// HeldCharts reads any entity's share of what Stretches gives.
func (v *View) HeldCharts() event.ChartReader {
	read := v.Charts()
	leftOut := func(e event.Entry) bool { return e.Body == nil || v.Sure && !v.order.Placed(&e) }
	return func(entity event.Entity, thin event.Thinner) ([]event.Entry, error) {
		kept := 0
		return read(entity, func(entries []event.Entry) []event.Entry {
			entries = entries[:kept+len(slices.DeleteFunc(entries[kept:], leftOut))]
			if thin != nil {
				entries = thin(entries)
			}
			kept = len(entries)
			return entries
		})
	}
}
