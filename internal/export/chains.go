package export

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/event"
)

// chains has some of each entity's entries, so that the fold can be asked about a history that is too long to keep.
type chains struct {
	entries map[event.Entity][]event.Entry
	index   clinic.Index
	zone    *time.Location
}

func newChains() *chains { return &chains{entries: map[event.Entity][]event.Entry{}} }

// keep notes an entry's entities, and adds the entry if it is of one of some kinds.
func (c *chains) keep(e *event.Entry, kinds []string) {
	for _, entity := range e.Entities {
		if _, met := c.entries[entity]; !met {
			c.entries[entity] = nil
			c.index.Add(entity)
		}
	}
	if !slices.Contains(kinds, clinic.KindOf(e.Kind)) {
		return
	}
	kept := *e
	kept.Body = bytes.Clone(e.Body) // or it would keep its whole page in memory
	for _, entity := range e.Entities {
		c.entries[entity] = append(c.entries[entity], kept)
	}
}

func (c *chains) site() clinic.Site {
	return clinic.Site{Read: func(e event.Entity) ([]event.Entry, error) { return c.entries[e], nil }, Kin: c.index.Kin, Zone: c.zone}
}

func (c *chains) amendments() (clinic.Amendments, error) {
	return c.site().Amendments(maps.Keys(c.entries))
}
