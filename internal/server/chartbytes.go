package server

import "lifeboat/internal/event"

// ChartBytes is how much memory a reader from Chart would need, so that a host can find the room first.
func (s *Server) ChartBytes(entity event.Entity) int64 { return s.ledger.ChartBytes(entity) }
