package export

import (
	"bytes"
	"maps"
	"slices"

	"lifeboat/internal/clinic"
	"lifeboat/internal/event"
)

// chains has some of each entity's entries, so that the fold can be asked about a history that is too long to keep.
type chains map[event.Entity][]event.Entry

// keep adds an entry, if it is of one of some kinds.
func (c chains) keep(e *event.Entry, kinds []string) {
	if !slices.Contains(kinds, e.Kind) {
		return
	}
	kept := *e
	kept.Body = bytes.Clone(e.Body) // or it would keep its whole page in memory
	for _, entity := range e.Entities {
		c[entity] = append(c[entity], kept)
	}
}

func (c chains) site() clinic.Site {
	return clinic.Site{Read: func(e event.Entity) ([]event.Entry, error) { return c[e], nil }}
}

func (c chains) amendments() (clinic.Amendments, error) { return c.site().Amendments(maps.Keys(c)) }
