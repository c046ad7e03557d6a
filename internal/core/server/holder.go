package server

import (
	"errors"
	"slices"
	"time"

	"lifeboat/internal/core/flow"
	"lifeboat/internal/core/planner"
	"lifeboat/internal/format/directory"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

// maxClaimedPages bounds the work that one report can cause.
const maxClaimedPages = 1 << 17

// A holder is what is known of one line of the roster, or one mirror. It outlives connections.
type holder struct {
	roster.Member
	planner.Holder
	space
	sharesHeld
	mirror       *trust.Key
	session      *session
	conn         Conn // its latest
	boots        []uint64
	greeted      bool          // it has shown its boots since this server started, or last closed a term
	rosterHeld   roster.Vector // as it last said
	awaitedUntil time.Duration // when the site stops waiting for its outbox, or zero
	heldBack     bool          // its outbox has waited for the tail once; on a link that keeps breaking, it could wait for ever
	unreadable   int           // writes of its outbox that it cannot read
	link         flow.Link
	room         int64 // as of its last sync
	duty         event.Spans
	unconfirmed  event.Spans // of its duty: the phone has not yet said that it took these on
	contact      int64       // Unix milliseconds
	current      clock.Now   // it had no writes left to hand over at this time
	// counted is set once it has reported under this server's fence, after which no other server can release it.
	counted   bool
	excluded  exclusions
	directory directory.Holding
	heard     bool            // and has handed over the outbox that it had then
	given     map[string]bool // the items of partial pages that a mirror has been sent
}

// expected reports whether the roll call waits for a line.
func expected(m roster.Member) bool { return !m.Revoked && !m.WrittenOff }

// keeps reports whether a holder's copies count. A clone's do not, since copies count per enrolment.
func (h *holder) keeps() bool {
	return h.counted && h.mirror == nil && h.Line == h.Phone && expected(h.Member) && !h.Retiring
}

func (s *Server) holderOf(m roster.Member) *holder {
	if s.byLine[m.Line] == nil {
		h := &holder{Member: m}
		h.Owner = h
		h.Number = m.Phone
		s.byLine[m.Line] = h
		s.holders = append(s.holders, h)
	}
	return s.byLine[m.Line]
}

func (s *Server) mirrorOf(p *wire.Proof) *holder {
	boot := p.Boots[len(p.Boots)-1]
	gone := func(h *holder) bool { return h.mirror != nil && h.session == nil }
	h := &holder{mirror: &p.Mirror.Key, boots: []uint64{boot}, given: map[string]bool{}}
	h.Wired = true
	h.Owner = h
	s.holders = append(slices.DeleteFunc(s.holders, gone), h)
	s.mirrors = append(slices.DeleteFunc(s.mirrors, gone), h)
	return h
}

// phonesOnline yields the sessions of phones that have reported in the open term and are answering.
func (s *Server) phonesOnline(yield func(*session) bool) {
	for _, h := range s.holders {
		if c := h.session; c != nil && c.fenced && !c.stalled && h.mirror == nil && !yield(c) {
			return
		}
	}
}

func (s *Server) online() (n int) {
	for range s.phonesOnline {
		n++
	}
	return n
}

func (s *Server) setReady(h *holder, ready bool) {
	if h.Ready != ready {
		h.Ready, s.surveyDue = ready, s.surveyDue || ready || s.planner.Busy()
	}
}

func (s *Server) setStalled(c *session, stalled bool) {
	c.stalled = stalled
	c.peer.Stalled = stalled
	s.setReady(c.holder, c.reported && !stalled)
}

func (s *Server) onReport(c *session, m *wire.Report) error {
	h := c.holder
	if m.Inventory == nil && !c.reported {
		return errors.New("a first report with no stock")
	}
	if m.Sync != nil || !c.reported { // the phone has carried out every plan, or will never get it
		c.released = nil
		h.trims = nil
	}
	if m.Inventory != nil {
		shares := slices.Concat(m.Inventory.Shares, m.Inventory.Others)
		claimed := m.Inventory.Holdings.Index.Union(m.Stamped).Union(shares.Spans()).Union(m.Inventory.Excluded.Spans)
		if !s.plausible(claimed) {
			return errors.New("an impossible report")
		}
		h.Holdings, h.duty = m.Inventory.Holdings, m.Inventory.Duty.Minus(c.released)
		s.noteShares(c, m.Inventory)
		h.unconfirmed = nil
		h.excluded.Excluded = m.Inventory.Excluded
		h.directory = m.Inventory.Directory
		if s.history.Extend(claimed); !h.Revoked {
			s.hearOf(claimed)
		}
		s.surveyDue, s.countDue = true, true
		s.involve(h)
	}
	h.noteFree(m.Free, false)
	h.unreadable = m.Unreadable
	if m.Synced && len(c.hadTail) > 0 && !s.cfg.NoCustody {
		h.noRoomFor = c.hadTail.Minus(h.Holdings.Whole)
	}
	if m.Synced && c.syncing != nil {
		h.synced = *c.syncing
		c.syncing = nil
	}
	if m.Recovered {
		h.Retry(true)
		s.surveyDue = true
	}
	c.reported = true
	s.setReady(h, true)
	if h.Revoked && m.Local+len(m.Stamped) > 0 && c.outbox.state != outboxSending {
		s.wantOutbox(c)
	}
	s.countVote(c, m.Clock)
	if m.Term == 0 || m.Term != s.term || h.Revoked {
		return nil
	}
	s.onClock(c, m.Clock)
	if !c.fenced {
		s.onFenced(c, m)
	}
	if m.Sync != nil {
		s.wantSync(c, m.Sync)
	}
	return nil
}

func (s *Server) plausible(claimed event.Spans) bool {
	pages := 0
	for _, span := range claimed.FromStart() {
		pages += span.Len()/span.Page().Len() + 1
	}
	return pages <= maxClaimedPages
}

// onFenced takes a session's first report in the open term.
func (s *Server) onFenced(c *session, m *wire.Report) {
	h := c.holder
	s.durable, c.fenced, h.counted = true, true, true
	s.noteRosterHeld(c, c.rosterSent)
	if s.plausible(m.Stamped) {
		c.outbox.stamped = m.Stamped
		c.pending = m.Stamped
	}
	s.history.Extend(c.pending)
	s.unsafe, s.countDue = s.unsafe.Union(c.pending), true
	s.noteBacklog(c.pending)
	s.declareOutbox(c, m)
	s.shareRoster(c)
}

// noteRosterHeld takes a phone's word that it has some roster records. Before it knew of a revocation as the server
// does, it may have withheld a good run, or offered a revoked one, so it is asked again.
func (s *Server) noteRosterHeld(c *session, records roster.Vector) {
	c.rosterHeld = c.rosterHeld.Union(records)
	c.holder.rosterHeld = c.rosterHeld
	if len(records) > 0 && len(s.history.Void) > 0 {
		c.holder.Retry(false)
		s.surveyDue = true
	}
}

func (s *Server) onAck(c *session, m *wire.Ack) {
	h := c.holder
	s.noteRosterHeld(c, m.Roster)
	s.involve(h)
	for _, held := range m.Runs {
		if len(held.Span) > run.MaxApart+1 || len(held.Span.Minus(s.ledger.Known())) > 0 {
			continue
		}
		for _, span := range held.Span {
			h.Holdings = h.Holdings.With(span, held.Parts)
		}
		if held.Kept {
			c.rest = 0
			h.duty, h.unconfirmed = h.duty.Union(held.Span.Minus(c.released)), h.unconfirmed.Minus(held.Span)
		}
		if held.Kept || h.mirror != nil && held.Parts.Has(run.Whole) {
			c.promised = c.promised.Minus(held.Span)
		}
	}
	if m.Free != nil {
		h.noteFree(*m.Free, m.Declined)
	}
	if m.Declined {
		if s.now.Mono >= c.fullUntil {
			c.rest = min(max(2*c.rest, minRest), maxRest)
		}
		c.fullUntil, c.promised = s.now.Mono+c.rest, nil
		c.lanes[express].deliveries = nil // they are offered afresh after its rest, and would pile up
	}
	c.awaited, s.countDue = s.now.Mono, true
}
