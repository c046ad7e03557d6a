package server

import (
	"slices"
	"time"
)

// stragglerGrace is about how long a phone takes to dial again, or to answer after a slow write to its disk.
const stragglerGrace = 3 * time.Second

// awaitsStragglers reports whether a holder of missing entries has only just stalled or lost its link, as phones do
// while they start after a power cut. An operator who was told "gaps" then would go looking for phones, or write
// records off, for nothing.
func (s *Server) awaitsStragglers() bool {
	since := s.clock.Present() - stragglerGrace.Milliseconds()
	return slices.ContainsFunc(s.clients.All, func(h *holder) bool {
		if h.Ready || h.Contact <= since || h.Contact > s.clock.Present() {
			return false
		}
		has := h.Holdings.Whole.Intersect(s.history.Extent)
		return s.ledger.CountHeld(has) < has.Len()
	})
}
