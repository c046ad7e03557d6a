package server

import "lifeboat/internal/format/roster"

// noteForks puts in the roster each phone whose events show two devices, or a restore. One of those may have sent only a
// file, and so have shown no boots. Without the record, every chart would take that phone's writes to have seen each other.
func (s *Server) noteForks() {
	if s.rebuild.planner.Busy() || s.writes.outboxes.BacklogComing() || s.roster.ServerRevoked(s.cfg.Identity.Cert.Key) {
		return
	}
	for _, phone := range s.ledger.Order().Forked(s.roster.MarksUnlinked) {
		if m, listed := s.roster.Member(phone); listed && !m.Copied {
			_ = s.announce(roster.Change{Forked: phone}) // it is tried again with the next input
		}
	}
}
