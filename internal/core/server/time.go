package server

import (
	"time"

	"lifeboat/internal/model/clock"
)

const (
	// Two clocks this close agree.
	clocksAgree = time.Minute
	// Stamps that have run ahead by less than this are not worth setting back.
	farAhead = 5 * time.Minute
)

// wall is the site's time in Unix milliseconds: the clock, unless that is behind the kit or the ledger.
func (s *Server) wall() int64 { return max(s.now.Wall, s.earliest()) }

// earliest is the time that the site must have reached by now, whatever the clock says.
func (s *Server) earliest() int64 { return s.floor.Wall + (s.now.Mono - s.floor.Mono).Milliseconds() }

// present is the time that "as of" is stated in. It does not follow the ledger, which one server's fast clock would
// put ahead for good, unless the clock is plainly unset. Nor can phones vote it forward: they might all be wrong, and
// an "as of" that is too early is still true.
func (s *Server) present() int64 {
	own := s.now.Wall - s.clocks.Correction().Milliseconds()
	if own < s.cfg.Identity.Founded*1000 {
		return s.wall()
	}
	return min(own, s.now.Wall)
}

// reached notes a time that some server of the site has stamped.
func (s *Server) reached(seconds int64) {
	if seconds*1000 > s.earliest() {
		s.floor = clock.Now{Wall: seconds * 1000, Mono: s.now.Mono}
	}
}

// resetFloor gives up the time of the earlier stamps.
func (s *Server) resetFloor(wall int64) {
	s.setBack += max(0, s.earliest()-wall)
	s.floor = clock.Now{Wall: wall, Mono: s.now.Mono}
	if filling, _ := s.ledger.Filling(); filling.Valid() {
		s.retimed = filling
	} else if len(s.history.Extent) > 0 {
		s.retimed = s.history.Extent[len(s.history.Extent)-1].Last().Page()
	}
}

// stampTime is the time, in Unix seconds, to stamp on a write with the given author's time. It follows the earlier
// stamps, unless they are far ahead of a time that both this server and the author's phone keep. Otherwise a clock
// that was fast for a moment would make every prompt write look late.
func (s *Server) stampTime(authored int64) int64 {
	present, near := s.present(), clocksAgree.Milliseconds()
	if s.earliest()-present > farAhead.Milliseconds() && present-near < authored && authored < present+near {
		s.resetFloor(present)
	}
	seconds := s.wall() / 1000
	s.reached(seconds)
	return seconds
}
