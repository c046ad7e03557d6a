package server

import (
	"fmt"
	"maps"
	"slices"

	"lifeboat/internal/model/event"
)

// holdingBack reports whether entries are kept out of charts and exports because their place is not known yet. That
// ends with the rebuild: the link that would place them may never come, and a record of care must not stay hidden.
func (s *Server) holdingBack() bool { return len(s.ledger.Order().Unplaced) > 0 && s.rebuilding() }

// unplaced is the standing's exceptions for the phones that have such entries.
func (s *Server) unplaced() (except []string) {
	names := map[string]bool{}
	for boot := range s.ledger.Order().Unplaced {
		m, _ := s.roster.Member(boot.Phone)
		names[nameOf(m, boot.Phone)] = true
	}
	if s.holdingBack() {
		return []string{fmt.Sprintf("some events of %d phones, held back until their place is known", len(names))}
	}
	for _, name := range slices.Sorted(maps.Keys(names)) {
		except = append(except, fmt.Sprintf("the order of phone %s's events across a restart, whose first event is missing", name))
	}
	return except
}

func without(entries []event.Entry, positions event.Spans) []event.Entry {
	return slices.DeleteFunc(entries, func(e event.Entry) bool { return positions.Has(e.Position) })
}
