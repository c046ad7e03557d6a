package server

// tendRoster runs in each Drain of an open term, before any entry is sent to a phone.
func (s *Server) tendRoster() {
	s.signAgain()
	s.considerFounding()
	s.noteMirrors()
	s.noteForks()
	s.rebuild.filler.RecordUnchecked(s.now.Mono, s.announce)
	s.listReview()
	s.tendQueue()
	s.rebuild.writers.Judge(s.doubt)
	s.endWriteOffs()
	s.recordLostEnds()
	s.watchBlindSpells()
	s.recordHoles()
	s.closeUnlockedGaps()
	s.shareActs()
	s.releaseLeavers()
}
