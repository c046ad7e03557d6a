package server

// Pending describes the operators' acts that are not yet known to be safe. They are in force here, and would be
// undone if this server were lost now.
func (s *Server) Pending() []string {
	witnesses := s.witnesses()
	pending := s.members.desk.Pending(witnesses, s.writes.replicator.Unsafe())
	for _, m := range witnesses.Unproven {
		pending = append(pending, "the enrolment of phone "+m.Label)
	}
	return pending
}

// Unsettled is Pending for an operator who has just acted. It leaves out enrolments by override, which wait for phones
// that are known to be away, and reports whether enough phones are connected for the rest to be safe soon.
func (s *Server) Unsettled() (pending []string, soon bool) {
	witnesses := s.witnesses()
	return s.members.desk.Pending(witnesses, s.writes.replicator.Unsafe()), s.clients.CountOnline() >= witnesses.Quorum()
}

// shareActs gives every connected phone the acts that it lacks, such as those that came from another server.
func (s *Server) shareActs() {
	if !s.members.desk.TakeNews() {
		return
	}
	for _, c := range s.clients.Seated() {
		s.shareRoster(c)
	}
}
