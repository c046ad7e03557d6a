package charts

import (
	"slices"

	"lifeboat/internal/core/ledger"
	"lifeboat/internal/format/census"
	"lifeboat/internal/model/event"
)

// Spellings finds the entities that must be read with one, of which a phone may never have heard. It reads the keys of
// one ledger as they are wanted. The zero value is ready to use.
type Spellings struct {
	byKinship map[event.Entity][]event.Entity
	met       int // how many of the ledger's entities
}

// Others gives those besides the entity itself. Without care there are none.
func (s *Spellings) Others(l *ledger.Ledger, care census.Care, entity event.Entity) []event.Entity {
	if care == nil || !care.HasSpellings(entity) {
		return nil
	}
	if s.byKinship == nil {
		s.byKinship = map[event.Entity][]event.Entity{}
	}
	for _, next := range l.Met()[s.met:] {
		s.met++
		if care.HasSpellings(next) {
			kinship := care.Kinship(next)
			s.byKinship[kinship] = append(s.byKinship[kinship], next)
		}
	}
	return slices.DeleteFunc(slices.Clone(s.byKinship[care.Kinship(entity)]), func(other event.Entity) bool { return other == entity })
}
