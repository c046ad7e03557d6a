package server

import (
	"time"

	"lifeboat/internal/core/server/air/delivery"
	"lifeboat/internal/core/server/safety/repair"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// tendQueue keeps the records that await review in step with the history. It wraps new ones at once.
func (s *Server) tendQueue() {
	const every, mostRejudged = 500 * time.Millisecond, 2048
	q := s.rebuild.review
	due := s.now.Mono >= s.rebuild.reviewDue
	if due {
		s.rebuild.reviewDue = s.now.Mono + every
		q.Rejudge(mostRejudged)
		if q.MakeRoom() {
			s.rebuild.salvager.AskAgain()
			s.openTerm() // a phone offers a write that went to review only once in a term
		}
		s.findTwins()
		_ = s.admitInPlace(q.BorneOut()) // the term is open, so it cannot fail
	}
	// After a closing the phones erase themselves, and a new entry would be in no archive.
	if (due || q.HasNews()) && !q.Unwrapping() && !s.roster.Closed() {
		// While history is coming in, it may yet bring a record's wrapper, or the record itself.
		unsettled := s.working() || s.ledger.Behind() || s.rebuild.salvager.Busy()
		q.Wrap(unsettled || s.upkeep.accounts.PhonesFull(), s.stampWrapper)
		s.Commit()
		if due && !unsettled && !q.HasNews() {
			for _, h := range s.clients.Mirrors {
				s.sendUnwrapped(h.Session)
			}
		}
	}
}

// sendUnwrapped leaves out the server's own copy, whose host puts those records there.
func (s *Server) sendUnwrapped(c *session) {
	if c == nil || !c.Fenced || *c.Client.Mirror == s.cfg.Identity.Cert.Key {
		return
	}
	if read := s.rebuild.review.NextForMirror(c); read != nil {
		s.air.lanes.Add(c, delivery.Routine, delivery.Message{Build: read, Large: true, Idle: true})
	}
}

func (s *Server) onHeldForReview(c *session, m *wire.HeldForReview) {
	if c.Client.Mirror == nil || s.cfg.Rehearsal != nil {
		return
	}
	if s.rebuild.review.NoteMirrored(c, m); m.Asked {
		s.sendUnwrapped(c)
	}
}

// findTwins leaves the cores to a rebuild.
func (s *Server) findTwins() {
	if s.rebuild.findingTwins || s.routineMustWait() || s.ledger.Behind() {
		return
	}
	if find := s.rebuild.review.FindTwins(); find != nil {
		s.rebuild.findingTwins = true
		s.later(func() func() {
			found, err := find()
			return func() {
				if s.rebuild.findingTwins = false; err == nil && s.rebuild.review.HoldTwins(found) == nil {
					s.findTwins()
				}
			}
		})
	}
}

func (s *Server) stampWrapper(e event.Event) event.Position {
	if e.Time = s.clock.Believed(); s.writes.sequencer.NeedsNewTerm(&e) {
		s.openTerm()
	}
	at := s.place(e)
	s.writes.replicator.AwaitOutside(event.Spans{at.Span()})
	s.writes.replicator.NoteOutside(at, e.Body)
	return at
}

// unwrap needs no term, so a server that is only being read has its queue too.
func (s *Server) unwrap() {
	if s.now.Mono < s.rebuild.unwrapDue {
		return
	}
	if read := s.rebuild.review.ReadWrappers(); read != nil {
		s.later(func() func() {
			wrappers := read()
			return func() {
				if _, err := s.rebuild.review.Unwrap(wrappers); err != nil {
					s.rebuild.unwrapDue = s.now.Mono + repair.RereadEvery
				}
			}
		})
	}
}
