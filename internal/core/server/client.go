package server

import (
	"errors"
	"slices"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// maxClaimedPages bounds the work that one report can cause.
const maxClaimedPages = 1 << 17

// A client is a phone or a mirror.
type client = clients.Client

func (s *Server) mirrorOf(p *wire.Proof) *client {
	h, dropped := s.clients.AddMirror(p.Mirror.Key)
	h.SameDisk = p.SameDisk
	for _, gone := range dropped {
		s.upkeep.accounts.Forget(gone)
		s.upkeep.syncer.Forget(gone)
		s.rebuild.salvager.Forget(gone)
		s.checkpoints.Forget(gone)
		s.directory.offers.Forget(gone)
	}
	return h
}

func (s *Server) setReady(h *client, ready bool) {
	if h.Ready != ready {
		h.Ready = ready
		s.contacts.Keep(h)
		if ready || s.rebuild.planner.Busy() {
			s.rebuild.fetcher.Resurvey()
		}
	}
}

func (s *Server) setStalled(c *session, stalled bool) {
	c.Stalled = stalled
	c.Peer.Stalled = stalled
	s.setReady(c.Client, c.Reported && !stalled)
	s.checkpoints.Reached(c.Client)
}

// onReport takes what a client says of itself: when it is welcomed, when it wants a sync, and when one has ended.
func (s *Server) onReport(c *session, m *wire.Report) error {
	h := c.Client
	if m.Inventory == nil && !c.Reported {
		return errors.New("a first report with no inventory")
	}
	if m.Appetite == nil && m.Sync {
		return errors.New("a request to sync that does not say how much room there is")
	}
	if m.Sync || !c.Reported { // the phone has carried out every plan, or will never get it
		c.Released = nil
		s.upkeep.accounts.PlansEnded(h)
	}
	if m.Synced && !h.Member.Revoked { // only a revoked phone is released outside a sync
		c.Released = nil
	}
	if m.Inventory != nil {
		if err := s.takeInventory(c, m.Inventory, m.Stamped); err != nil {
			return err
		}
	}
	h.Remnants = c.Remnants
	h.Space.NoteFree(m.Free, false)
	if m.Appetite != nil {
		s.upkeep.accounts.NoteAppetite(h, m.Appetite)
	}
	h.Unreadable = m.Unreadable
	if m.Synced {
		s.upkeep.syncer.Ended(c)
		s.writes.replicator.SyncEnded(c)
	}
	if m.Recovered {
		h.Retry(true)
		s.upkeep.syncer.RefillSoon(h)
		s.rebuild.fetcher.Resurvey()
	}
	c.Reported = true
	s.setReady(h, true)
	if (h.Member.Revoked || c.NoRoom) && m.Local+len(m.Stamped) > 0 && !s.writes.outboxes.Sending(c) {
		s.writes.outboxes.Want(c, s.afterRebuild())
	}
	s.countVote(c, m.Clock)
	if m.Term == 0 || m.Term != s.terms.Open() || h.Member.Revoked {
		return nil
	}
	s.onClock(c, m.Clock)
	if !c.Fenced {
		s.noteBound(c, m)
		s.onFenced(c, m)
	}
	if h.Mirror != nil && s.rebuild.review.WantsOf(c) {
		s.writes.outboxes.Want(c, true)
	}
	s.upkeep.large.NoteReport(c)
	if m.Sync {
		s.writes.replicator.SyncAsked(c)
		s.upkeep.syncer.Ask(c, m.Appetite)
	}
	return nil
}

// takeInventory takes a client's word on all that it holds.
func (s *Server) takeInventory(c *session, inventory *wire.Inventory, stamped event.Spans) error {
	h := c.Client
	shares := slices.Concat(inventory.Shares, inventory.Others)
	claimed := inventory.Holdings.Index.Union(stamped).Union(shares.Spans()).Union(inventory.Excluded.Spans)
	if !plausible(claimed) {
		return errors.New("an impossible report")
	}
	h.Holdings = inventory.Holdings
	h.Duty = inventory.Duty.Minus(c.Released).Minus(s.history.Void)
	s.upkeep.shares.NoteInventory(c, inventory)
	s.rebuild.fetcher.NoteShares(h.Shares)
	h.Unconfirmed = nil
	s.rebuild.salvager.NoteReport(h, inventory.Excluded)
	s.directory.offers.Heard(h, inventory.Directory)
	s.checkpoints.Heard(h, inventory.Directory.Checkpoints)
	s.history.ExtendOnClaim(claimed)
	if !h.Member.Revoked && s.terms.HearOf(claimed) {
		s.closeTerm()
	}
	s.rebuild.fetcher.Resurvey()
	s.writes.replicator.Reported(h)
	return nil
}

// plausible reports whether some positions are in few enough pages to be worth believing.
func plausible(claimed event.Spans) bool {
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
	h.Counted = true
	h.Dealer = c.Dealer
	s.accessLog.Fenced(c)
	s.noteRosterHeld(c, c.RosterSent)
	var stamped event.Spans
	if plausible(m.Stamped) {
		stamped = m.Stamped
	}
	h.Outbox = stamped
	s.unlockCarried(c, s.writes.holders.Reported(c))
	s.history.ExtendOnClaim(stamped)
	s.writes.receipts.Declare(c, stamped)
	s.writes.replicator.NoteBacklog(stamped, s.working)
	if s.writes.outboxes.Declare(c, m, stamped, s.afterRebuild()) {
		s.roll.NoteEmpty(c)
		s.writes.receipts.HandedOver(c)
	}
	s.skipCarried(c)
	s.shareRoster(c)
}

// noteRosterHeld takes a phone's word that it has some roster records. Before it knew of a revocation as the server
// does, it may have withheld a good run, or offered a revoked one, so it is asked again.
func (s *Server) noteRosterHeld(c *session, records roster.Vector) {
	c.RosterHeld = c.RosterHeld.Union(records)
	c.Client.RosterHeld = c.RosterHeld
	if len(records) > 0 && len(s.history.Void) > 0 {
		c.Client.Retry(false)
		s.rebuild.fetcher.Resurvey()
	}
}

func (s *Server) onAck(c *session, m *wire.Ack) {
	s.noteRosterHeld(c, m.Roster)
	s.writes.replicator.Acknowledged(c, m)
	s.writes.receipts.Acknowledged(c, m)
}
