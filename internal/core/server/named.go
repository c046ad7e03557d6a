package server

import (
	"lifeboat/internal/model/event"
)

// Named is every entity that has a chart here, or had one. It must not be changed.
func (s *Server) Named() []event.Entity {
	return s.ledger.Named()
}
