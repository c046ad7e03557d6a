package report

import (
	"maps"
	"slices"

	"lifeboat/internal/core/server/known/ledger"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
)

// mostNamedListed bounds the list of named gaps, since finding each one's chart may take a read of a page.
const mostNamedListed = 1000

// A NamedGap is a record that is not here, and that another names or its phone's later writes show. Nothing else is known of it.
type NamedGap struct {
	ID     event.ID `json:"id"`
	Author string   `json:"author"`
	// Entity is the chart of the record that names it. Like NamedBy, it is empty if none does, and the record may then be on any.
	event.Entity
	NamedBy    event.ID `json:"named_by,omitzero"`
	WrittenOff bool     `json:"written_off,omitempty"`
}

// namedGaps is in order of id.
func (s *Snapshot) namedGaps() ([]NamedGap, error) {
	wanted := ledger.Awaited{}
	pages := map[event.Span]bool{}
	ids := slices.SortedFunc(maps.Keys(s.awaited), event.ID.Compare)
	for _, id := range ids[:min(len(ids), mostNamedListed)] {
		wanted[id] = s.awaited[id]
		pages[s.awaited[id]] = true
	}
	gaps := []NamedGap{}
	err := s.Naming(slices.SortedFunc(maps.Keys(pages), event.CompareSpans), wanted, func(id event.ID, by *event.Entry) {
		if _, unlisted := wanted[id]; !unlisted {
			return
		}
		delete(wanted, id)
		gaps = append(gaps, NamedGap{ID: id, Author: s.Author(id), Entity: by.Entities[0], NamedBy: by.ID, WrittenOff: s.unsentOff.Has(id)})
	})
	var skipped stretch.Ranges
	for _, skip := range s.skipped {
		skipped = skipped.Union(skip.IDs)
	}
	for id := range skipped.All() {
		if len(gaps) >= mostNamedListed {
			break
		}
		if _, named := s.awaited[id]; !named {
			gaps = append(gaps, NamedGap{ID: id, Author: s.Author(id), WrittenOff: s.unsentOff.Has(id)})
		}
	}
	slices.SortFunc(gaps, func(a, b NamedGap) int { return a.ID.Compare(b.ID) })
	return gaps, err
}
