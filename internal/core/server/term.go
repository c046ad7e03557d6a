package server

import (
	"errors"
	"slices"
	"time"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
)

// Package terms decides when a term opens and closes. This file does what follows from that in the other parts.

// considerTerm opens none behind a shut door. The operator may yet cancel, and the site would take the term for a takeover.
func (s *Server) considerTerm() {
	if s.cfg.Rehearsal == nil && !s.door.ShutToPhones() && (s.terms.Due(s.cfg.New) || s.terms.LogIsLong() || s.pageIsRipe()) {
		s.openTerm()
	}
}

// openTerm goes on in a new term. The roll call carries on, if one is under way.
func (s *Server) openTerm() {
	s.Commit()
	if !s.terms.Begin(s.accessLog.End(), s.ledger.Held(s.history.Stamped())) {
		return
	}
	s.accessLog.Begin(s.terms.Open())
	s.cfg.New = false
	sessions := s.leaveTerm()
	s.giveAddresses()
	s.publishHandoverKey()
	s.publishNoteKey()
	s.restateClones()
	for _, c := range sessions {
		s.welcome(c)
	}
}

// closeTerm ends the open term and its roll call, on evidence that another server has had the phones. Nothing else makes
// a server forget whom it has heard.
func (s *Server) closeTerm() {
	s.Commit()
	s.terms.End()
	for _, h := range s.clients.All {
		s.members.clones.MayHaveLeft(h)
		h.Counted = false
		h.Heard = false
		h.Retry(true)
		s.upkeep.syncer.Overtaken(h)
	}
	for _, c := range s.leaveTerm() {
		s.welcome(c)
	}
}

// leaveTerm moves the ledger on to the term that is now open, if any. It returns the sessions, which must be welcomed afresh.
func (s *Server) leaveTerm() []*session {
	if s.history.Term() != 0 {
		s.upkeep.compactor.Closed(s.history.Filling())
	}
	s.ledger.OpenTerm(s.terms.Open())
	s.air.transfers.Wake()
	sessions := s.clients.Seated()
	for _, c := range sessions {
		c.Fenced = false
	}
	return sessions
}

// Interrupted tells the server that it has been frozen, or silent, for long enough that another may have taken over.
// It stamps no more in its term. It opens the next after the wait, in which the host can find that other server.
//
// The roll call carries on, as it does when a network has been broken for as long. A phone that has met another server
// meanwhile shows that server's term before it reports, and that ends the roll call.
func (s *Server) Interrupted(now clock.Now, wait time.Duration) {
	s.clock.Advance(now)
	s.Commit()
	if !s.terms.Interrupt(wait) {
		return
	}
	sessions := s.leaveTerm()
	if s.considerTerm(); s.terms.Open() != 0 {
		return
	}
	for _, c := range sessions {
		s.welcome(c)
	}
}

// Resuming reports whether the server has been interrupted, and is only waiting to open its next term.
func (s *Server) Resuming() bool { return s.terms.Resuming() }

// StampAfter has every later write of this server listed after a position, which may be another server's.
// It returns terms.ErrPositionAhead or terms.ErrForeignPosition if the site has not come so far.
func (s *Server) StampAfter(at event.Position) error {
	outranked, err := s.terms.Outrank(at.Term)
	if err != nil {
		return err
	}
	if outranked {
		s.closeTerm()
		s.considerTerm()
	}
	s.writes.sequencer.NoteCallersPosition(at)
	return nil
}

// mergeRoster takes in another copy of the roster. A term that is news may have stamped and released things
// behind this server's back, so if it is higher, stamping stops and the roll call starts again.
func (s *Server) mergeRoster(pieces []roster.Piece) error {
	before, highest := s.roster.Vector(), s.roster.Highest()
	err := s.members.founding.Merge(pieces)
	if len(s.roster.Vector()) > len(before) {
		s.upkeep.compactor.ConsiderAll() // those of a term that the roster had lost could not be compacted
	}
	if s.roster.Highest() > highest {
		s.inherit()
	}
	s.noteOpened()
	if s.terms.Merged(before) {
		s.closeTerm()
	}
	s.rosterChanged()
	return err
}

// rosterChanged applies revocations, clones and write-offs to what is connected and held.
func (s *Server) rosterChanged() {
	for _, h := range s.clients.All {
		wasRevoked := h.Member.Revoked
		if m, ok := s.roster.Member(h.Member.Line); ok {
			h.Member = m
		} else if h.Mirror == nil || s.roster.ServerRevoked(*h.Mirror) {
			h.Member.Revoked = true
		}
		if c := h.Session; c != nil && (h.Member.Revoked != wasRevoked || h.Mirror == nil && s.roster.LineOf(h.Member.Phone, s.members.gate.Proof(c).Boots) != h.Member.Line) {
			s.drop(c)
		}
		h.Heard = h.Heard && (!wasRevoked || h.Member.Revoked) // what it handed over meanwhile went to review
		h.Retry(false)                                         // a seal that could not be checked may pass now
		s.rebuild.fetcher.Resurvey()
	}
	if s.history.ApplyRevocations() {
		s.rebuild.salvager.VoidChanged()
	}
	s.history.NoteRoster()
	s.writes.holders.RosterChanged()
	s.accessLog.RosterChanged()
	s.chooseLogKey()
	s.checkpoints.DropRevoked()
	if s.roster.AnyServerRevoked() && s.history.Runs.Withhold(s.history.Excludes) {
		s.mustReload = true
	}
	s.restateClones()
}

// record adds a change to the roster. Every record but a term's opening comes this way.
func (s *Server) record(change roster.Change) error {
	err := s.terms.Record(s.roster.Dated(change, s.timeFor(&change)), s.makeRoom)
	if err == nil && change.AskedFor() {
		s.LogAct(s.members.desk.Describe(change))
	}
	if err == nil && change.RevokeServer != nil {
		s.accessLog.NoteRevoked(change.RevokeServer.Key)
	}
	return err
}

// timeFor is the time to give an act that is made now, as roster.Asked describes.
func (s *Server) timeFor(change *roster.Change) int64 {
	switch earliest, latest := s.clock.Bounds(); {
	case change.LetsIn():
		return earliest
	case change.ShutsOut():
		return latest
	}
	return s.clock.Confirmed()
}

// makeRoom goes on in a new term, if the open one's log cannot take so many more bytes.
func (s *Server) makeRoom(bytes int) {
	if s.terms.Open() != 0 && !s.terms.HasRoom(bytes) {
		s.openTerm()
	}
}

// announce records a change that every phone should have at once.
func (s *Server) announce(change roster.Change) error {
	if err := s.record(change); err != nil {
		return err
	}
	s.spreadRoster()
	return nil
}

// spreadRoster applies what has just been recorded, and sends it to every phone.
func (s *Server) spreadRoster() {
	s.rosterChanged()
	s.shareRosterWithAll()
}

func (s *Server) shareRosterWithAll() {
	for _, c := range s.clients.Seated() {
		s.shareRoster(c)
	}
}

// AddAddress tells phones of another place where a server may be found.
func (s *Server) AddAddress(url string) error {
	if slices.Contains(s.roster.Addresses(), url) {
		return nil
	}
	return s.addAddress(url)
}

func (s *Server) addAddress(url string) error {
	if url == "" {
		return errors.New("the address is empty")
	}
	if known := s.roster.Addresses(); slices.Contains(known[:min(len(known), len(s.cfg.Addresses))], url) {
		return nil
	}
	return s.announce(roster.Change{Address: url})
}
