package server

import "lifeboat/internal/format/roster"

// Pending describes the operators' acts that are not yet known to be safe. They are in force here, and would be
// undone if this server were lost now.
func (s *Server) Pending() []string {
	witnesses := s.witnesses()
	pending := s.members.desk.Pending(witnesses, s.writes.replicator.Unsafe(), s.rebuild.review.Entering)
	for _, m := range witnesses.Unproven {
		pending = append(pending, "the enrolment of phone "+m.Label)
	}
	return pending
}

// Unsettled is Pending for an operator who has just acted. It leaves out enrolments by override, which wait for phones
// that are known to be away, and reports whether enough phones are connected for the rest to be safe soon.
func (s *Server) Unsettled() (pending []string, soon bool) {
	witnesses := s.witnesses()
	return s.members.desk.Pending(witnesses, s.writes.replicator.Unsafe(), s.rebuild.review.Entering), s.clients.CountOnline() >= witnesses.Quorum()
}

// SecureRecords sends the roster to every connected phone, and gives those of some of its records that are not yet safe.
func (s *Server) SecureRecords(records roster.Vector) roster.Vector {
	s.shareRosterWithAll()
	return records.Minus(s.witnesses().Safe(records))
}

// shareActs gives every connected phone the acts that it lacks, such as those that came from another server.
func (s *Server) shareActs() {
	if !s.members.desk.TakeNews() {
		return
	}
	s.shareRosterWithAll()
}
