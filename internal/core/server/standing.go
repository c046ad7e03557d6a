package server

import (
	"slices"

	"lifeboat/internal/core/server/known/history"
	"lifeboat/internal/core/server/reading/report"
	"lifeboat/internal/core/server/rebuild/rollcall"
	"lifeboat/internal/model/silence"
)

// shortfall is Rebuilding or Gaps. It is empty where neither holds, and the roll call decides.
func (s *Server) shortfall() State {
	if s.gathering() {
		return Rebuilding
	}
	return report.Shortfall(s.history, s.roll.AwaitsStragglers)
}

// rebuilding reports whether the standing is Rebuilding.
func (s *Server) rebuilding() bool { return s.shortfall() == Rebuilding }

// gathering reports whether anything is still being fetched or filed, or the roll call has not had its chance.
func (s *Server) gathering() bool {
	if s.cfg.Mirrored != nil { // its copy is all that there is, and its leader has called the roll
		return false
	}
	return !s.roll.Review() || s.takingIn()
}

// takingIn reports whether anything is still being fetched or filed. That ends by itself, even if no more phones answer.
func (s *Server) takingIn() bool {
	if s.rebuild.review.Unwrapping() {
		return true
	}
	if s.terms.Open() == 0 {
		return s.rebuild.planner.Busy() || s.ledger.Behind() || s.rebuild.fetcher.Stale() || s.stillProving()
	}
	return s.working() || s.stillFilling() || s.stillProving()
}

// LastCheckDue reports whether old pages are still to be decoded, or compared with a checkpoint as they have been decoded.
func (s *Server) LastCheckDue() bool { return s.ledger.Deferring() || s.checkpoints.Provisional() }

// InLastCheck reports whether that is all that is left of a rebuild. It ends by itself.
func (s *Server) InLastCheck() bool { return s.LastCheckDue() && !s.rebuilding() }

func (s *Server) rollCall() rollcall.Result {
	roll := s.roll.Call(s.members.founding.Founder(), s.members.clones.Revenant)
	unmatched, doubted := s.checkpoints.Exceptions()
	roll.Except = append(roll.Except, unmatched...)
	if s.LastCheckDue() {
		roll.Except = append(roll.Except, report.LastCheck)
	}
	roll.Except = append(roll.Except, s.members.founding.Exceptions(s.cfg.Copy)...)
	if s.cfg.Stopped && len(s.Damage()) > 0 { // a running server mends its disk from the phones
		roll.Except = append(roll.Except, "whatever this folder has lost, since it is damaged; see `lifeboat verify`")
	}
	roll.Doubted = roll.Doubted || doubted
	return roll
}

// rollCallWait is nil while there is anything to fetch, or pages wait for more phones' shares.
func (s *Server) rollCallWait() *RollCallWait {
	if s.roll.Over() || s.working() || s.rebuild.planner.Shortfall() > 0 {
		return nil
	}
	wait := s.roll.Wait()
	return &wait
}

// stateNow is Standing.Now, for less work. It calls the roll only if nothing worse settles the matter, since that visits
// every line.
func (s *Server) stateNow() State {
	if state := s.shortfall(); state != "" {
		return state
	}
	roll := s.rollCall()
	return s.shown(Standing{State: report.Best(roll), Stale: roll.Stale, Unheard: roll.Unheard}).Now()
}

func (s *Server) standing() Standing {
	roll := s.rollCall()
	standing := report.StandingOf(s.history, report.Evidence{
		Roll:      roll,
		Silences:  s.silences(roll),
		Shortfall: s.shortfall(),
		Voided:    s.rebuild.salvager.Voided().Len(),
		Review:    slices.Concat(s.rebuild.review.Exceptions(), s.rebuild.voucher.Exceptions(), s.members.desk.Exceptions()),
		HeldBack:  s.holdingBack(),

		PicturesComing: s.picturesComing(),
	})
	if s.cfg.Mirrored != nil {
		standing = s.cfg.Mirrored.Standing(standing, s.ledger.View().Events())
	}
	return s.shown(standing)
}

// WatchStanding is for a harness. It has a function see every standing that vouches for the history, whoever asked for it,
// with a way to count the events that the server then holds, or lists as pictures that are coming. The function sees most other
// standings too.
func (s *Server) WatchStanding(watcher func(standing Standing, events func() int)) {
	s.watcher = watcher
}

func (s *Server) shown(standing Standing) Standing {
	if s.watcher != nil {
		s.watcher(standing, func() int { return s.ledger.View().Events() + s.picturesOnTheirWay() })
	}
	return standing
}

// silences is all that may hide a dose from a chart: silent phones, records that await review, and skipped writes.
func (s *Server) silences(roll rollcall.Result) []silence.Silence {
	all := append(s.relay.Silences(len(roll.Unheard) > 0), s.rebuild.review.Silences(s.clock.Believed(), s.heldChartKeys)...)
	return append(all, history.SkippedDoses(s.skippedWrites())...)
}
