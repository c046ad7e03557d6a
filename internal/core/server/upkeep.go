package server

// tendRoster runs in each Drain of an open term, before any entry is sent to a phone.
func (s *Server) tendRoster() {
	s.signAgain()
	s.considerFounding()
	s.noteMirrors()
	s.noteForks()
	s.rebuild.filler.RecordUnchecked(s.now.Mono, s.announce)
	s.listReview()
	s.offerHeld()
	s.rebuild.writers.Judge(s.doubt)
	s.endWriteOffs()
	s.recordLostEnds()
	s.closeUnlockedGaps()
	s.shareActs()
	s.releaseLeavers()
}
