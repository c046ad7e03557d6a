package server

import (
	"time"

	"lifeboat/internal/format/roster"
)

// recordLostEnds puts on the roster how far each term came whose last entry a rebuild has not found. Otherwise only the
// phones that have some trace of it would know, and the gap would go with them.
func (s *Server) recordLostEnds() {
	if s.now.Mono < s.members.endsDue || !s.afterRebuild() || s.ledger.Behind() {
		return
	}
	s.members.endsDue = s.now.Mono + time.Second
	s.announceLostEnds()
	s.announceOldEnds()
}

func (s *Server) announceLostEnds() {
	if ends := s.history.LostEnds(); len(ends) > 0 {
		_ = s.announce(roster.Change{Reached: ends}) // it fails only if no term is open, and is tried again
	}
}
