package server

import (
	"slices"

	"lifeboat/internal/core/sitetime"
	"lifeboat/internal/model/event"
)

// noteStamped keeps new stamps from being earlier than one that is stored, unless the site has since given that time up:
// it is far ahead of this server's clock, and the last stamp of the earlier terms is not.
func (s *Server) noteStamped(at event.Position, seconds int64) {
	ahead := func(seconds int64) bool { return seconds*1000 > s.clock.Now.Wall+sitetime.FarAhead.Milliseconds() }
	if ahead(seconds) && s.clock.Now.Wall >= s.clock.Founded() {
		for _, page := range slices.Backward(s.history.Runs.Pages()) {
			if last, earlier := s.history.StampedAt(page); earlier {
				if at.Before(page.Last()) && !ahead(last) {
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
