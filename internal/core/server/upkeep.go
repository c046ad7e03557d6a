package server

// tendRoster runs in each Drain of an open term, before any entry is sent to a phone.
func (s *Server) tendRoster() {
	s.considerFounding()
	s.noteMirrors()
	s.listReview()
	s.shareActs()
	if !s.wasWorking { // in a rebuild, a write for each connection would hold up the welcomes behind a sync
		s.members.clones.Save()
	}
	s.releaseLeavers()
}
