package api

import (
	"slices"
	"sync"

	"lifeboat/internal/clinic"
	"lifeboat/internal/event"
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
	if !slices.Equal(named[:shared], k.indexed[:shared]) {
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

// shareVersions gives kin one version, so that a fold is out of date once a new spelling of its key has a record.
func (k *kin) shareVersions(versions map[event.Entity]uint64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for group := range k.index.Groups() {
		var sum uint64
		for _, entity := range group {
			sum += versions[entity]
		}
		for _, entity := range group {
			if versions[entity] != 0 {
				versions[entity] = sum
			}
		}
	}
}
