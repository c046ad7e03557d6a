package census

import (
	"crypto/sha256"
	"slices"

	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
)

// Dependents is where a Taker notes, for each chart, the entities that are not in use and that a change to that chart
// could bring back into use. They are as many as the history is long, so they belong on a disk.
type Dependents interface {
	// Get returns nil for a key that has no value.
	Get(key string) ([]byte, error)
	Put(key string, value []byte)
}

// A nameHash stands for an entity in less memory.
type nameHash [16]byte

func hashOf(entity event.Entity) nameHash {
	sum := sha256.Sum256(pack.Encode([]string{entity.Type, entity.Key}))
	return nameHash(sum[:])
}

func (t *Taker) dependentsOf(chart nameHash) (dependents []event.Entity, _ error) {
	value, err := t.dependents.Get(string(chart[:]))
	if err != nil || value == nil {
		return nil, err
	}
	err = pack.DecodeStored(value, &dependents)
	return dependents, err
}

// noteDependent takes the charts that were read to find that an entity is not in use. Nothing is ever struck out, since
// a note too many only has an entity judged again.
func (t *Taker) noteDependent(entity event.Entity, read []event.Entity) error {
	for _, chart := range read {
		if chart == entity {
			continue
		}
		hash := hashOf(chart)
		dependents, err := t.dependentsOf(hash)
		if err != nil {
			return err
		}
		if !slices.Contains(dependents, entity) {
			t.dependents.Put(string(hash[:]), pack.Encode(append(dependents, entity)))
		}
	}
	return nil
}
