package server

import (
	"fmt"
	"slices"
	"time"

	"lifeboat/internal/core/delivery"
	"lifeboat/internal/core/report"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
)

// weighMessage decides whether a message shows that its phone has nothing left to hand over. A phone holds new writes
// back during an upload, and while it awaits many receipts, and says so only just after. Until then, only writes that
// it sends unasked show it, since those empty its queue.
func (s *Server) weighMessage(c *session, m wire.Message) {
	uploading := !state(c).outbox.handedOver() || len(state(c).batches) > 0
	if uploading || s.receipts.Owes(c) || !s.lanes.Idle(c, delivery.Prompt) {
		state(c).handingOver = s.now.Mono
	}
	_, unasked := m.(*wire.Submit)
	if !uploading && (unasked || s.now.Mono-state(c).handingOver > burst) {
		s.noteCurrent(c.Client, state(c).lull.age(s.now.Mono))
	}
}

// noteCurrent notes that a phone had no writes left to hand over so long ago.
func (s *Server) noteCurrent(h *holder, ago time.Duration) {
	if s.now.Mono-ago >= h.Current.Mono {
		h.Current = clock.Now{Wall: s.clock.Present() - ago.Milliseconds(), Mono: s.now.Mono - ago}
	}
}

// currentAt is when that last was, by whichever clock puts it earlier. The wall clock may have been set back since,
// and the monotonic one stands still while a machine sleeps.
func (s *Server) currentAt(h *holder) int64 {
	return min(h.Current.Wall, s.clock.Present()-(s.now.Mono-h.Current.Mono).Milliseconds())
}

// shortfall is the one rule for Rebuilding and Gaps. It is empty where neither holds, and the roll call decides.
func (s *Server) shortfall() State {
	if s.gathering() {
		return Rebuilding
	}
	missing, writtenOff := s.history.Missing()
	switch {
	case missing <= writtenOff:
		return ""
	case s.awaitsStragglers():
		return Rebuilding
	}
	return Gaps
}

// rebuilding reports whether the standing is Rebuilding.
func (s *Server) rebuilding() bool { return s.shortfall() == Rebuilding }

// gathering reports whether anything is still being fetched or filed, or the roll call has not had its chance.
// Once it has, a reopened term does not undo that.
func (s *Server) gathering() bool {
	if !s.rollCalled {
		n, of := s.clients.Answered(func(h *holder) bool { return h.Heard })
		if of == 0 && s.roster.Torn() {
			return true // the roster may be empty only because it is damaged
		}
		s.rollCalled = s.term != 0 && (n == of || 2*n > of || s.listened() > s.cfg.SyncPeriod || s.lastShiftHeard())
	}
	if s.term == 0 && s.rollCalled {
		return s.planner.Busy() || s.ledger.Behind() || s.fetcher.Stale() || s.checkpoints.Busy()
	}
	return !s.rollCalled || s.working() || s.stillFilling() || s.checkpoints.Busy()
}

func (s *Server) state() State { return s.stateGiven(s.rollCall) }

// stateNow is Standing.Now, for less work.
func (s *Server) stateNow() State {
	return s.stateGiven(func() rollCall {
		roll := s.rollCall()
		roll.doubted = roll.doubted || roll.stale
		return roll
	})
}

// stateGiven asks for the roll call only if nothing worse settles the matter, since that visits every line.
func (s *Server) stateGiven(roll func() rollCall) State {
	s.commit()
	if state := s.shortfall(); state != "" {
		return state
	}
	return roll().state()
}

func (s *Server) standing() Standing {
	roll := s.rollCall()
	st := Standing{
		State: s.stateGiven(func() rollCall { return roll }), Unheard: roll.unheard, Except: roll.except,
		AsOf: time.UnixMilli(roll.asOf).UTC(), Stale: roll.stale, Best: roll.state(),
	}
	slices.Sort(st.Unheard)
	missing, writtenOff := s.history.Missing()
	st.Missing = missing
	if writtenOff > 0 {
		st.Except = append(st.Except, fmt.Sprintf("%d missing entries, written off", writtenOff))
	}
	if n := s.voided().Len(); n > 0 {
		st.Except = append(st.Except, fmt.Sprintf("%d entries that a revoked server stamped after the last that was known of it", n))
	}
	st.Except = slices.Concat(st.Except, s.unreviewed(), report.Unplaced(s.history, s.holdingBack()))
	if st.Except == nil {
		st.Except = []string{}
	}
	return st
}

// voided is the positions that holders have and that a revocation keeps out of the history.
func (s *Server) voided() (set event.Spans) {
	if len(s.history.Void) > 0 {
		for _, h := range s.clients.All {
			set = set.Union(h.Holdings.Index.Union(notes(h).excluded.Spans).Union(h.Shares.Spans()).Intersect(s.history.Void))
		}
	}
	return set
}
