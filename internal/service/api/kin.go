package api

import (
	"slices"
	"sync"

	"lifeboat/internal/clinic"
	"lifeboat/internal/model/event"
)

// kin keeps a clinic.Index of the server's entities, and adds only the new ones each time.
type kin struct {
	mu      sync.Mutex
	indexed []event.Entity
	index   clinic.Index
}

// update takes the server's list, which only grows until the server opens its ledger again.
func (k *kin) update(named []event.Entity) {
	k.mu.Lock()
	defer k.mu.Unlock()
	shared := min(len(named), len(k.indexed))
	sameList := shared > 0 && &named[0] == &k.indexed[0] // which spares every read of a chart a look at all the others
	if !sameList && !slices.Equal(named[:shared], k.indexed[:shared]) {
		shared = 0
	} else if len(named) == shared {
		return // another request may have brought a newer list
	}
	for _, entity := range named[shared:] {
		k.index.Add(entity) // those of an earlier ledger stay, and read as empty
	}
	k.indexed = named
}

func (k *kin) of(entity event.Entity) []event.Entity {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.index.Kin(entity)
}

// A kinWatch notes the spellings that one fold was given.
type kinWatch struct {
	kin   *kin
	given map[event.Entity]int // how many, when it first asked
}

func (k *kin) watch() kinWatch { return kinWatch{kin: k, given: map[event.Entity]int{}} }

func (w kinWatch) of(entity event.Entity) []event.Entity {
	spellings := w.kin.of(entity)
	if _, asked := w.given[entity]; !asked {
		w.given[entity] = len(spellings)
	}
	return spellings
}

// grown reports whether any of those entities has gained a spelling since.
func (w kinWatch) grown() bool {
	for entity, given := range w.given {
		if len(w.kin.of(entity)) > given {
			return true
		}
	}
	return false
}
