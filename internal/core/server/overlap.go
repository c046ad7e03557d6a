package server

import (
	"time"

	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
)

// History is in the order of terms, so a write that is stamped in a lower term than one already used lands in the past.
// This file keeps a server from doing that when it has not heard of the higher term.

const (
	// maxClockLead is how far ahead of this server's clock another's may be, for a mere word of its term to count.
	maxClockLead = uint32(2 * 365 * 24 * time.Hour / termEvery)

	// A spare that hears nothing from its leader opens a term of its own between these times afterwards.
	takeoverEarliest = 3 * time.Second
	takeoverLatest   = 12 * time.Second
)

// clockNumber is above the number of any term that a server with a sound clock opened earlier, heard of or not.
func (s *Server) clockNumber() uint32 {
	return termClock{
		founded: s.cfg.Identity.Founded * 1000,
		own:     s.now.Wall - s.clock.Poll.Correction().Milliseconds(),
		voted:   s.now.Wall,
		phones:  s.clock.Poll.Phones(s.now.Mono),
		reached: s.clock.Earliest(),
		highest: s.roster.Highest().Number(),
	}.number()
}

// nextNumber is the number of a term that is opened now.
func (s *Server) nextNumber() uint32 {
	highest := max(s.roster.Highest(), s.rumoured).Number()
	if highest == 0 {
		return 1
	}
	return max(highest+1, s.clockNumber())
}

// credible reports whether some server could have opened a term that no roster has. Nothing proves such a term, and
// one that is far ahead would use up the numbers.
func (s *Server) credible(term event.Term) bool {
	return term.Number() <= max(s.roster.Highest().Number()+maxRumour, s.clockNumber()+maxClockLead)
}

// Interrupted tells the server that it has been frozen, or silent, for long enough that another may have taken over.
// It stamps no more in its term. It opens the next after the wait, in which the host can find that other server.
func (s *Server) Interrupted(now clock.Now, wait time.Duration) {
	s.clock.Advance(now)
	if s.lastTerm == 0 {
		return
	}
	s.reopenAt = max(s.reopenAt, s.now.Mono+wait)
	if s.term != 0 {
		s.closeTerm()
	}
}

// StampAfter has every later write of this server listed after a position, which may be another server's.
// It reports false for one so far ahead that no server can have given it.
func (s *Server) StampAfter(at event.Position) bool {
	if at.Term <= max(s.term, s.rumoured) {
		return true
	}
	if !s.credible(at.Term) {
		return false
	}
	s.rumoured = at.Term
	if s.term != 0 {
		s.replaceTerm()
	}
	return true
}

// replaceTerm goes on at once in a new term, with a new roll call.
func (s *Server) replaceTerm() {
	s.closeTerm()
	s.openTerm()
}

// mayBeReplaced reports whether the server has lost its spare and its phones, and its term may be older than the
// spare's. Phones carry news of terms, so only a write from outside can reach a server in that state.
func (s *Server) mayBeReplaced() bool {
	var spareHeard, phoneHeard int64
	for _, h := range s.clients.All {
		if h.Mirror == nil {
			phoneHeard = max(phoneHeard, h.Contact)
		} else if *h.Mirror != s.cfg.Identity.Cert.Key {
			spareHeard = max(spareHeard, h.Contact)
		}
	}
	silence := func(heard int64) time.Duration { return time.Duration(s.clock.Present()-heard) * time.Millisecond }
	if spareHeard == 0 || silence(max(spareHeard, phoneHeard)) < takeoverEarliest {
		return false
	}
	termAge := s.now.Mono - s.openedAt
	return termAge >= termEvery && silence(spareHeard)-termAge < takeoverLatest
}

// overtaken reports whether any term that was not in an earlier vector of the roster is above the one in which the
// roll call began. Its server may have stamped and released things behind this one's back.
func (s *Server) overtaken(before event.Spans) bool {
	for _, log := range s.roster.Vector() {
		if log.Term > s.callTerm && len(before.OfTerm(log.Term)) == 0 {
			return true
		}
	}
	return false
}
