package server

import (
	"time"

	"lifeboat/internal/core/server/safety/repair"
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
