package cases

import (
	"cmp"
	"slices"

	"lifeboat/internal/clinic"
	"lifeboat/internal/model/event"
)

// A KinFinder gives the entities whose chains must be read with one's. It may read the disk.
type KinFinder func(event.Entity) ([]event.Entity, error)

// A Kin finds spellings for one fold, on one goroutine. A fold's way of asking has no error, so Kin keeps that.
type Kin struct {
	find  KinFinder
	given map[event.Entity][]event.Entity
	// Err is the first failure. The fold's result must then be thrown away.
	Err error
}

// NewKin returns a Kin that has given nothing yet.
func NewKin(find KinFinder) *Kin { return &Kin{find: find, given: map[event.Entity][]event.Entity{}} }

// Of is a clinic.Site's Kin.
func (k *Kin) Of(entity event.Entity) []event.Entity {
	if _, asked := k.given[entity]; !asked {
		spellings, err := k.find(entity)
		k.given[entity], k.Err = slices.Clip(spellings), cmp.Or(k.Err, err)
	}
	return k.given[entity]
}

// Grown reports whether a later finder has a spelling that the fold was not given. A fold reads the entity
// that it asked about in any case, so it is no news that a page has come with that entity's first record.
func (k *Kin) Grown(later KinFinder) (bool, error) {
	for entity, given := range k.given {
		unread := func(spelling event.Entity) bool { return spelling != entity && !slices.Contains(given, spelling) }
		if now, err := later(entity); err != nil || len(now) > len(given) && slices.ContainsFunc(now, unread) {
			return true, err
		}
	}
	return false, nil
}

// WithKin gives a site and a reader for one fold. A fold reads each chain whose kin it has asked for, so the reader
// reports any failure to find them.
func WithKin(site clinic.Site, read event.ChartReader, find KinFinder) (clinic.Site, event.ChartReader) {
	kin := NewKin(find)
	site.Kin = kin.Of
	return site, func(entity event.Entity, thin event.Thinner) ([]event.Entry, error) {
		if kin.Err != nil {
			return nil, kin.Err
		}
		return read(entity, thin)
	}
}
