package server

import (
	"errors"
	"slices"

	"lifeboat/internal/core/clients"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// maxClaimedPages bounds the work that one report can cause.
const maxClaimedPages = 1 << 17

// A holder is a phone or a mirror.
type holder = clients.Client

func (s *Server) mirrorOf(p *wire.Proof) *holder {
	h, dropped := s.clients.AddMirror(p.Mirror.Key)
	for _, gone := range dropped {
		s.accounts.Forget(gone)
		s.syncer.Forget(gone)
		s.salvager.Forget(gone)
		s.checkpoints.Forget(gone)
		s.directory.offers.Forget(gone)
	}
	return h
}

func (s *Server) setReady(h *holder, ready bool) {
	if h.Ready != ready {
		h.Ready = ready
		if ready || s.planner.Busy() {
			s.fetcher.Resurvey()
		}
	}
}

func (s *Server) setStalled(c *session, stalled bool) {
	c.Stalled = stalled
	c.Peer.Stalled = stalled
	s.setReady(c.Client, c.Reported && !stalled)
	s.checkpoints.Reached(c.Client)
}

func (s *Server) onReport(c *session, m *wire.Report) error {
	h := c.Client
	if m.Inventory == nil && !c.Reported {
		return errors.New("a first report with no stock")
	}
	if m.Sync != nil || !c.Reported { // the phone has carried out every plan, or will never get it
		c.Released = nil
		s.accounts.PlansEnded(h)
	}
	if m.Inventory != nil {
		shares := slices.Concat(m.Inventory.Shares, m.Inventory.Others)
		claimed := m.Inventory.Holdings.Index.Union(m.Stamped).Union(shares.Spans()).Union(m.Inventory.Excluded.Spans)
		if !s.plausible(claimed) {
			return errors.New("an impossible report")
		}
		h.Holdings, h.Duty = m.Inventory.Holdings, m.Inventory.Duty.Minus(c.Released)
		s.shares.NoteInventory(c, m.Inventory)
		s.fetcher.NoteShares(h.Shares)
		h.Unconfirmed = nil
		s.salvager.NoteReport(h, m.Inventory.Excluded)
		s.directory.offers.Heard(h, m.Inventory.Directory)
		s.checkpoints.Heard(h, m.Inventory.Directory.Checkpoints)
		s.history.Extend(claimed)
		if !h.Revoked && s.terms.HearOf(claimed) {
			s.closeTerm()
		}
		s.fetcher.Resurvey()
		s.replicator.Reported(h)
	}
	h.Space.NoteFree(m.Free, false)
	h.Unreadable = m.Unreadable
	if m.Synced {
		s.syncer.Ended(c)
	}
	if m.Recovered {
		h.Retry(true)
		s.fetcher.Resurvey()
	}
	c.Reported = true
	s.setReady(h, true)
	if h.Revoked && m.Local+len(m.Stamped) > 0 && !s.outboxes.Sending(c) {
		s.outboxes.Want(c, s.afterRebuild())
	}
	s.countVote(c, m.Clock)
	if m.Term == 0 || m.Term != s.terms.Open() || h.Revoked {
		return nil
	}
	s.onClock(c, m.Clock)
	if !c.Fenced {
		s.onFenced(c, m)
	}
	if m.Sync != nil {
		s.syncer.Ask(c, m.Sync)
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
	h := c.Client
	s.terms.Durable = true
	c.Fenced = true
	if !h.Counted && h.Record.Term == s.terms.Open() {
		h.Joined = s.clock.Present()
	}
	h.Counted = true
	s.noteRosterHeld(c, c.RosterSent)
	var stamped event.Spans
	if s.plausible(m.Stamped) {
		stamped = m.Stamped
	}
	h.Outbox = stamped
	s.history.Extend(stamped)
	s.receipts.Declare(c, stamped)
	s.replicator.NoteBacklog(stamped, s.working)
	s.outboxes.Declare(c, m, stamped, s.afterRebuild())
	s.shareRoster(c)
}

// noteRosterHeld takes a phone's word that it has some roster records. Before it knew of a revocation as the server
// does, it may have withheld a good run, or offered a revoked one, so it is asked again.
func (s *Server) noteRosterHeld(c *session, records roster.Vector) {
	c.RosterHeld = c.RosterHeld.Union(records)
	c.Client.RosterHeld = c.RosterHeld
	if len(records) > 0 && len(s.history.Void) > 0 {
		c.Client.Retry(false)
		s.fetcher.Resurvey()
	}
}

func (s *Server) onAck(c *session, m *wire.Ack) {
	s.noteRosterHeld(c, m.Roster)
	s.replicator.Acknowledged(c, m)
}
