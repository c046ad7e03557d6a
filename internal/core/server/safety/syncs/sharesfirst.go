package syncs

import (
	"slices"

	"lifeboat/internal/core/server/air/delivery"
	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/safety/shareplan"
	"lifeboat/internal/format/runstore"
)

// After an outage every phone lacks the same pages, and its readable copies are about five times its shares. Only the
// shares make those pages safe from a raid, and an app gets its ward's charts by other means. So a long sync pauses after
// its shares, until the other phones have had theirs.

const (
	// A sync is long if it has this many pages to send.
	longPages = 2
	// Paused syncs go on only while fewer than this are being sent, so that a phone which comes late has a turn at once.
	maxResumed = 16
)

// isLong is false of a sync that gives a phone a page to keep, since that page's safety rests on it.
func isLong(wanted []runstore.Item, plan shareplan.Plan) bool {
	return len(wanted) >= longPages && len(plan.Keep) == 0
}

// paused reports whether a session's sync has sent its shares, and gives way to others. It does for half a period at most.
func (s *Syncer) paused(c *clients.Session) bool {
	begun := s.phones.Of(c.Client).begun
	return s.sessions.Of(c).appetite != nil && s.begun(c) && begun.long && s.Clock.Now.Mono-begun.at < s.Period/2
}

// resume goes on with some paused syncs, once no waiting phone has shares still to come.
func (s *Syncer) resume(r *round) {
	awaitsShares := func(c *clients.Session) bool {
		if c.Stalled || c.Closed || s.sessions.Of(c).appetite == nil {
			return false
		}
		return !s.begun(c) || len(s.phones.Of(c.Client).begun.plan.Gifts) > 0 && !s.Lanes.Idle(c, delivery.Routine)
	}
	if slices.ContainsFunc(s.phonesWaiting, awaitsShares) {
		return
	}
	turns := s.freeTurns() - (maxSyncing - maxResumed)
	if s.NoCustody || turns <= 0 {
		return
	}
	s.phonesWaiting.Serve(func(c *clients.Session) bool {
		done := turns > 0 && s.paused(c) && s.serve(r, c)
		if done {
			turns--
		}
		return done
	})
}
