package server

import "lifeboat/internal/model/event"

// markIfNothingLacked says on an outside write what its term's opening could not: that the history has come back since. Without
// that, a chart must take each earlier allergy and dose to have been out of the writer's reach.
func (s *Server) markIfNothingLacked(e *event.Event) {
	term := s.terms.Open()
	earlier := e.Seen.Essential.Minus(e.Seen.Essential.OfTerm(term))
	if len(earlier) == 0 || s.roster.Holdings()(term).Extends != 0 { // a server that began with all that the last one had
		return
	}
	earlier = earlier.Minus(s.history.MissingPictures())
	if missing, _ := s.history.MissingRecords(); missing == 0 && s.ledger.CountHeld(earlier) == earlier.Len() {
		e.NoteNothingLacked()
	}
}
