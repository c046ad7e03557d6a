package server

import (
	"slices"
	"time"

	"lifeboat/internal/core/custody"
	"lifeboat/internal/core/delivery"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// A slow phone's bytes take ten times the airtime of another's. In a busy hour, pages for a few such phones would cost
// more than for all the rest. So their syncs are lean: they bring shares, and no plain copy.

const (
	// The rate of writes is taken from the page that is being filled once that is this old.
	rateAfter = 10 * time.Second
	// This many entries are enough to time a phone's link by.
	probeEntries = 256
)

// leanness is what one holder has been sent.
type leanness struct {
	timed  timedSync
	leanAt time.Duration // when its last sync was planned, if that was lean and left nothing more to do
}

// A timedSync is one whose shares have been sent ahead, to time the link by.
type timedSync struct {
	appetite *wire.Appetite // that asked for it
	plan     custody.Plan
}

// rushed reports whether writes are coming fast enough to fill a page within two syncs, at a site with shares.
func (s *Server) rushed(pages custody.Pages) bool {
	if s.cfg.NoCustody || !s.site().Codes() {
		return false
	}
	filling, _ := s.ledger.Filling()
	items := s.runStore.InPage(filling)
	if len(items) == 0 {
		return s.busy(pages)
	}
	age := time.Duration(s.clock.Wall()/1000-items[0].Time) * time.Second
	if age < rateAfter {
		return s.busy(pages)
	}
	filled := s.ledger.HeldIn(filling).Len()
	return filled >= probeEntries && age.Seconds()*float64(filling.Len()) <= 2*s.cfg.SyncPeriod.Seconds()*float64(filled)
}

// lean decides whether a sync in a busy hour is to be. A phone that asks again well before its time is taken to want all of it.
func (s *Server) lean(h *holder, plan custody.Plan) bool {
	insists := notes(h).leanAt != 0 && s.now.Mono-notes(h).leanAt < s.cfg.SyncPeriod/4
	lean := h.Slow() && !insists
	notes(h).leanAt = 0
	if lean && (!plan.More || len(plan.Gifts)+len(plan.Trims) == 0) {
		notes(h).leanAt = s.now.Mono
	}
	return lean
}

// timeLink starts a sync with what the phone gets in any case, its shares, or failing those a little of the tail. Staff
// move about, so only then is it known whether the phone is slow now.
func (s *Server) timeLink(c *session, plan custody.Plan, loose event.Spans) {
	if len(plan.Gifts) > 0 {
		s.sendShares(c, plan.Gifts)
		return
	}
	lacked := loose.Minus(c.Client.Holdings.Whole).Minus(state(c).hadTail).Minus(notes(c.Client).noRoomFor).OfTerm(s.terms.Open())
	if i := slices.IndexFunc(lacked, func(span event.Span) bool { return span.Len() >= probeEntries }); i >= 0 {
		probe := event.Spans{{Term: s.terms.Open(), From: lacked[i].From, To: lacked[i].From + probeEntries - 1}}
		s.sendRuns(c, nil, probe, loose)
		state(c).hadTail = state(c).hadTail.Union(probe)
	}
}

// timing reports whether a session's sync is waiting for that.
func (s *Server) timing(c *session) bool {
	return state(c).appetite != nil && notes(c.Client).timed.appetite == state(c).appetite && (!s.lanes.Idle(c, delivery.Routine) || c.Peer.Busy())
}
