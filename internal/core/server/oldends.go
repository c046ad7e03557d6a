package server

import "lifeboat/internal/format/roster"

// announceOldEnds puts on the roster how far each old term has come, unless that says so already.
func (s *Server) announceOldEnds() {
	ends := s.roster.UnnotedEnds(s.history.Extent)
	if len(ends) == 0 || s.terms.Open() == 0 {
		return
	}
	_ = s.announce(roster.Change{OldEnds: &roster.OldEnds{Ends: ends, Stamped: s.ledger.Next().Seq - 1}}) // it is tried again if it fails
}
