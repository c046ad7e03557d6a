package server

import (
	"slices"

	"lifeboat/internal/model/event"
)

// noteStamped keeps new stamps from being earlier than one that is stored, unless the site has since given that time up:
// it is far ahead of this server's clock, and the opening of a later term or the last stamp of the earlier terms is not.
func (s *Server) noteStamped(at event.Position, seconds int64) {
	if s.clock.IsFarAhead(seconds) {
		if at.Term < s.inherited && !s.clock.IsFarAhead(s.roster.OpenedAt(s.inherited)) {
			return
		}
		for _, page := range slices.Backward(s.history.Runs.Pages()) {
			if last, earlier := s.history.StampedAt(page); earlier {
				if at.Before(page.Last()) && !s.clock.IsFarAhead(last) {
					return
				}
				break
			}
		}
	}
	s.clock.Reached(seconds)
}

// noteOpened is the same for the opening of the highest term.
func (s *Server) noteOpened() {
	s.noteStamped(event.Position{Term: s.roster.Highest()}, s.roster.Opened())
}

// inherit takes the highest term, which this server has not opened since it started. A spare that was off, or the first
// phone to call, may know only of the time before it, and so of a time that the site has given up.
func (s *Server) inherit() {
	s.inherited = s.roster.Highest()
	if !s.clock.IsFarAhead(s.roster.Opened()) {
		s.clock.GiveUpIfFarAhead(s.history.LatestPage())
	}
}
