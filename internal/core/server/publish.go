package server

import (
	"errors"
	"time"

	"lifeboat/internal/core/clients"
	"lifeboat/internal/core/delivery"
	"lifeboat/internal/core/ledger"
	"lifeboat/internal/format/directory"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// After the history could not be read for it, the directory is left alone for this long.
const pressRest = time.Minute

// publishing is the parts of the directory that this server has made, and the phones that may lack some.
type publishing struct {
	press     directory.Press
	waiting   clients.Queue
	making    bool
	justMade  bool
	restUntil time.Duration
}

// offerDirectory follows a phone's sync. A slow phone is left out: it would never be asked for the directory, and
// each byte costs ten times the airtime.
func (s *Server) offerDirectory(c *session) {
	if h := c.Client; s.cfg.Care != nil && h.Mirror == nil && !h.Slow() && s.now.Mono >= s.publishing.restUntil {
		s.publishing.waiting.Add(c)
	}
}

// publish sends the waiting phones what they lack. They wait for one making at most, though the history may have
// moved on again by its end.
func (s *Server) publish() {
	p := &s.publishing
	if len(p.waiting) == 0 || p.making || s.working() {
		return
	}
	plan := directory.PlanFor(s.history.Extent, s.ledger.Known(), s.terms.Open())
	withSnapshot := false
	p.waiting.Serve(func(c *session) bool {
		h := c.Client
		if !c.Fenced {
			return true
		}
		if volumes, snapshot := p.press.Lacks(plan, plan.Owed(notes(h).directory, h.Phone)); (volumes || snapshot) && !p.justMade {
			withSnapshot = withSnapshot || snapshot
			return false
		}
		if parts := p.press.Parts(plan, notes(h).directory, h.Phone, h.Space.Room/directory.Share); len(parts) > 0 {
			s.lanes.Add(c, delivery.Routine, delivery.Ready(&wire.Directory{Parts: parts}))
		}
		return true
	})
	p.justMade = false
	if len(p.waiting) > 0 {
		s.makeDirectory(plan, withSnapshot)
	}
}

func (s *Server) makeDirectory(plan directory.Plan, snapshot bool) {
	p := &s.publishing
	from := directory.Source{History: s.historyNow(), Named: s.ledger.Named(), ChartsIn: s.ledger.View().ChartsIn, Care: s.cfg.Care}
	for _, span := range plan.Covers() {
		from.Ends = append(from.Ends, s.stampedBy(span))
	}
	signer := directory.Signer{Term: s.terms.Open(), Secret: s.cfg.Identity.Secret}
	press := p.press
	p.making = true
	s.later(func() func() {
		made, err := press.Make(plan, snapshot, from, signer)
		return func() {
			p.making = false
			p.justMade = true
			p.press = made
			if err != nil && !errors.Is(err, ledger.ErrStale) {
				p.restUntil = s.now.Mono + pressRest
			}
		}
	})
}

// stampedBy is the latest time of the runs that have any of a span.
func (s *Server) stampedBy(span event.Span) (latest int64) {
	for _, page := range (event.Spans{span}).Pages() {
		for _, it := range s.runStore.InPage(page) {
			latest = max(latest, it.Time)
		}
	}
	return latest
}
