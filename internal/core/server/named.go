package server

import (
	"maps"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
)

// Named is every entity that has a chart here, or had one. It must not be changed.
func (s *Server) Named() []event.Entity {
	s.commit()
	return s.ledger.Named()
}

// Wards are those that have a phone, each once and in order.
func (s *Snapshot) Wards() []string { return roster.Wards(maps.Values(s.members)) }
