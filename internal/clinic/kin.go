package clinic

import (
	"iter"
	"slices"

	"lifeboat/internal/clinic/blood"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
)

// An Index finds the entities whose chains must be read together: the spellings of one wristband, or the labels of one
// blood donation. Whoever holds the history adds each entity that it meets. The zero value is ready to use.
type Index struct {
	kin map[event.Entity][]event.Entity // by kinship
	// plain is the entities that are their own kinship and have no kin so far. Nearly all are, and need no list.
	plain map[event.Entity]struct{}
	// listed is the others.
	listed map[event.Entity]bool
}

// kinship is the same for entities that must be read together, and is false for a type that is never folded.
func kinship(entity event.Entity) (event.Entity, bool) {
	switch record.TypeOf(entity) {
	case record.PatientType:
		return event.Entity{Type: record.PatientType, Key: record.KeyOf(entity.Key)}, true
	case record.UnitType:
		return event.Entity{Type: record.UnitType, Key: blood.DonationOf(entity.Key)}, true
	}
	return entity, false
}

// AreKin reports whether two entities must be read together.
func AreKin(a, b event.Entity) bool {
	if a == b {
		return true
	}
	if record.TypeOf(a) != record.TypeOf(b) {
		return false
	}
	x, _ := kinship(a)
	y, _ := kinship(b)
	return x == y
}

// Add takes an entity, any number of times.
func (x *Index) Add(entity event.Entity) {
	shared, folded := kinship(entity)
	if !folded || x.listed[entity] {
		return
	}
	if x.kin == nil {
		x.kin = map[event.Entity][]event.Entity{}
		x.plain = map[event.Entity]struct{}{}
		x.listed = map[event.Entity]bool{}
	}
	if entity == shared && x.kin[shared] == nil {
		x.plain[entity] = struct{}{}
		return
	}
	x.kin[shared] = append(x.of(shared), entity)
	x.listed[x.kin[shared][0]] = true
	x.listed[entity] = true
	delete(x.plain, shared)
}

func (x *Index) of(shared event.Entity) []event.Entity {
	if _, alone := x.plain[shared]; alone {
		return []event.Entity{shared}
	}
	return x.kin[shared]
}

// Kin gives the entities that were added and must be read with one, which need not have been added itself.
// The caller must not change the result.
func (x *Index) Kin(entity event.Entity) []event.Entity {
	shared, _ := kinship(entity)
	return slices.Clip(x.of(shared))
}

// Groups gives each set of two or more entities that must be read together.
func (x *Index) Groups() iter.Seq[[]event.Entity] {
	return func(yield func([]event.Entity) bool) {
		for _, group := range x.kin {
			if len(group) > 1 && !yield(group) {
				return
			}
		}
	}
}
