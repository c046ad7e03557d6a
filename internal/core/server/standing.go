package server

import (
	"fmt"
	"slices"
	"time"

	"lifeboat/internal/core/report"
	"lifeboat/internal/core/rollcall"
)

// shortfall is the one rule for Rebuilding and Gaps. It is empty where neither holds, and the roll call decides.
func (s *Server) shortfall() State {
	if s.gathering() {
		return Rebuilding
	}
	missing, writtenOff := s.history.Missing()
	switch {
	case missing <= writtenOff:
		return ""
	case s.roll.AwaitsStragglers():
		return Rebuilding
	}
	return Gaps
}

// rebuilding reports whether the standing is Rebuilding.
func (s *Server) rebuilding() bool { return s.shortfall() == Rebuilding }

// gathering reports whether anything is still being fetched or filed, or the roll call has not had its chance.
func (s *Server) gathering() bool {
	if !s.roll.Review() {
		return true
	}
	if s.terms.Open() == 0 {
		return s.planner.Busy() || s.ledger.Behind() || s.fetcher.Stale() || s.checkpoints.Busy()
	}
	return s.working() || s.stillFilling() || s.checkpoints.Busy()
}

func (s *Server) rollCall() rollcall.Result {
	roll := s.roll.Call(s.founding.Founder(), s.retirements.Revenant)
	unmatched, doubted := s.checkpoints.Exceptions()
	roll.Except = append(roll.Except, unmatched...)
	roll.Doubted = roll.Doubted || doubted
	return roll
}

// bestState is the state of a site that lacks nothing that is known of.
func bestState(roll rollcall.Result) State {
	if roll.Whole() {
		return Whole
	}
	return CaughtUp
}

// A RollCallWait says what would end a roll call.
type RollCallWait = rollcall.Wait

// rollCallWait is nil while there is anything to fetch, or pages wait for more phones' shares.
func (s *Server) rollCallWait() *RollCallWait {
	if s.roll.Over() || s.working() || s.planner.Shortfall() > 0 {
		return nil
	}
	wait := s.roll.Wait()
	return &wait
}

func (s *Server) state() State { return s.stateGiven(s.rollCall) }

// stateNow is Standing.Now, for less work.
func (s *Server) stateNow() State {
	return s.stateGiven(func() rollcall.Result {
		roll := s.rollCall()
		roll.Doubted = roll.Doubted || roll.Stale
		return roll
	})
}

// stateGiven asks for the roll call only if nothing worse settles the matter, since that visits every line.
func (s *Server) stateGiven(roll func() rollcall.Result) State {
	if state := s.shortfall(); state != "" {
		return state
	}
	return bestState(roll())
}

func (s *Server) standing() Standing {
	roll := s.rollCall()
	st := Standing{
		State: s.stateGiven(func() rollcall.Result { return roll }), Unheard: roll.Unheard, Except: roll.Except,
		AsOf: time.UnixMilli(roll.AsOf).UTC(), Stale: roll.Stale, Best: bestState(roll),
	}
	slices.Sort(st.Unheard)
	missing, writtenOff := s.history.Missing()
	st.Missing = missing
	if writtenOff > 0 {
		st.Except = append(st.Except, fmt.Sprintf("%d missing entries, written off", writtenOff))
	}
	if n := s.salvager.Voided().Len(); n > 0 {
		st.Except = append(st.Except, fmt.Sprintf("%d entries that a revoked server stamped after the last that was known of it", n))
	}
	st.Except = slices.Concat(st.Except, s.review.Exceptions(s.clients), report.Unplaced(s.history, s.holdingBack()))
	if st.Except == nil {
		st.Except = []string{}
	}
	return st
}
