package syncs

import (
	"slices"
	"time"

	"lifeboat/internal/core/server/air/delivery"
	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/safety/shareplan"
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

// A begunSync is one whose shares have been sent ahead: to time the link by, or because the rest is long.
type begunSync struct {
	appetite    *wire.Appetite // that asked for it
	plan        shareplan.Plan
	at          time.Duration
	timed, long bool
}

// rushed reports whether writes are coming fast enough to fill a page within two syncs.
func (s *Syncer) rushed(pages shareplan.Pages) bool {
	filling := s.History.Filling()
	items := s.History.Runs.InPage(filling)
	if len(items) == 0 {
		return s.busy(pages)
	}
	age := time.Duration(s.Clock.Wall()/1000-items[0].Time) * time.Second
	if age < rateAfter {
		return s.busy(pages)
	}
	filled := s.History.Ledger.HeldIn(filling).Len()
	return filled >= probeEntries && age.Seconds()*float64(filling.Len()) <= 2*s.Period.Seconds()*float64(filled)
}

// timeLink starts a sync with what the phone gets in any case, its shares, or failing those a little of the tail. Staff
// move about, so only then is it known whether the phone is slow now.
func (s *Syncer) timeLink(r *round, c *clients.Session, plan shareplan.Plan) {
	if len(plan.Gifts) > 0 {
		s.Shares.Send(c, plan.Gifts)
		return
	}
	lacked := s.lacked(c, r.loose).OfTerm(s.History.Term())
	i := slices.IndexFunc(lacked, func(span event.Span) bool { return span.Len() >= probeEntries })
	if i < 0 {
		return
	}
	probe := event.Spans{{Term: lacked[i].Term, From: lacked[i].From, To: lacked[i].From + probeEntries - 1}}
	s.sendRuns(r, c, nil, probe)
	asked := s.sessions.Of(c)
	asked.hadTail = asked.hadTail.Union(probe)
}

// begun reports whether the sync that a session waits for has sent its shares ahead.
func (s *Syncer) begun(c *clients.Session) bool {
	return s.phones.Of(c.Client).begun.appetite == s.sessions.Of(c).appetite
}

// timing reports whether what timeLink sent is still on its way.
func (s *Syncer) timing(c *clients.Session) bool {
	return s.begun(c) && (!s.Lanes.Idle(c, delivery.Routine) || c.Peer.Busy())
}

// chooseLean decides, once its link is timed, whether a phone's sync is lean. One that asks again well before its time
// is taken to want everything.
func (s *Syncer) chooseLean(h *clients.Client, plan shareplan.Plan) bool {
	p := s.phones.Of(h)
	now := s.Clock.Now.Mono
	insists := p.leanAt != 0 && now-p.leanAt < s.Period/4
	lean := h.Slow() && !insists
	p.leanAt = 0
	if lean && (!plan.More || len(plan.Gifts)+len(plan.Trims) == 0) {
		p.leanAt = now
	}
	return lean
}
