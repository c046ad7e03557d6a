package server

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"time"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
)

const (
	// With a roster, a server listens this long for phones, or until most have reported and no more are arriving.
	listenFor   = 1500 * time.Millisecond
	arrivalsGap = 100 * time.Millisecond
	// A server that keeps hearing of higher terms waits longer each time before it opens another.
	minBackoff = 250 * time.Millisecond
	maxBackoff = 16 * time.Second
	maxRumour  = 64 // terms
)

type terms struct {
	term        event.Term // zero while not stamping
	lastTerm    event.Term
	callTerm    event.Term    // the one in which the roll call began; zero until it has
	rumoured    event.Term    // the highest that a phone or a caller has spoken of and no roster has
	firstOpened time.Duration // not by the wall clock, whose jumps must not end a roll call
	listening   time.Duration // since when it has had a roster
	openedAt    time.Duration
	reopenAt    time.Duration
	backoff     time.Duration
	durable     bool // a client has answered the term's welcome, which was sent only after a sync
	rollCalled  bool // most of the roster or of the last shift has been heard, or has had a sync period to be
	mustReload  bool
}

func (s *Server) considerTerm() {
	if s.term != 0 || s.now.Mono < s.reopenAt || s.roster.ServerRevoked(s.cfg.Identity.Cert.Key) {
		return
	}
	if s.roster.Highest() == 0 {
		if s.listening = s.now.Mono; s.cfg.New {
			s.openTerm()
		}
		return
	}
	n, of := s.clients.Answered(func(h *holder) bool { return h.Ready })
	if s.lastTerm != 0 || s.now.Mono-s.listening >= listenFor || n == of && n > 0 || 2*n > of && s.now.Mono-s.lastArrival >= arrivalsGap {
		s.openTerm()
	}
}

// openTerm opens a term above every one that has been heard of.
func (s *Server) openTerm() {
	s.commit()
	var tieBreak [4]byte
	if _, err := io.ReadFull(s.cfg.Random, tieBreak[:]); err != nil {
		return
	}
	term := event.NewTerm(s.nextNumber(), binary.BigEndian.Uint32(tieBreak[:])).WithPageSize(s.cfg.PageSize)
	opening := roster.Change{Open: &roster.Opening{Cert: s.cfg.Identity.Cert, Time: s.clock.Wall() / 1000}}
	if s.roster.Append(term, s.cfg.Identity.Secret, opening) != nil {
		return
	}
	if s.lastTerm == 0 {
		s.firstOpened = s.now.Mono + s.now.Skipped
	}
	s.openedAt = s.now.Mono
	s.lastTerm = term
	s.callTerm = cmp.Or(s.callTerm, term)
	s.cfg.New = false
	s.setTerm(term, func() {
		for _, url := range slices.Backward(s.cfg.Addresses) {
			_ = s.addAddress(url) // the term is open, so it cannot fail
		}
		s.publishHandoverKey()
	})
}

// setTerm changes the term, does anything else that belongs at its start, and tells every session.
func (s *Server) setTerm(term event.Term, atStart func()) {
	if page, _ := s.ledger.Filling(); s.term != 0 {
		s.compactor.Closed(page)
	}
	s.term, s.durable = term, false
	s.ledger.OpenTerm(term)
	s.transfers.Wake()
	sessions := s.clients.Seated()
	for _, c := range sessions {
		c.Fenced = false
	}
	atStart()
	for _, c := range sessions {
		s.welcome(c)
	}
}

// mergeRoster takes in another copy of the roster. A term that is news may have stamped and released things
// behind this server's back, so if it is higher, stamping stops and the roll call starts again.
func (s *Server) mergeRoster(pieces []roster.Piece) error {
	before := s.roster.Vector()
	first := s.firstPhones()
	err := s.roster.Merge(pieces)
	if s.founder && s.firstPhones() > first {
		s.resign()
	}
	if len(s.roster.Vector()) > len(before) {
		s.compactor.ConsiderAll() // those of a term that the roster had lost could not be compacted
	}
	s.clock.Reached(s.roster.Opened())
	if s.callTerm != 0 && (s.overtaken(before) || s.roster.ServerRevoked(s.cfg.Identity.Cert.Key)) {
		s.stopStamping()
	}
	s.rosterChanged()
	return err
}

func (s *Server) stopStamping() {
	if s.backoff = min(max(2*s.backoff, minBackoff), maxBackoff); s.now.Mono-s.openedAt > 2*maxBackoff {
		s.backoff = 0
	}
	s.reopenAt = s.now.Mono + s.backoff
	s.closeTerm()
}

// closeTerm ends the open term and its roll call, since another server may have had the phones.
func (s *Server) closeTerm() {
	s.commit()
	s.callTerm = 0
	for _, h := range s.clients.All {
		notes(h).greeted, h.Counted, h.Heard = false, false, false
		h.Retry(true)
	}
	s.setTerm(0, func() {})
}

// hearOf stands in for the fence of a phone that has lost its roster to damage, and still holds entries of a higher term.
func (s *Server) hearOf(held event.Spans) {
	if len(held) == 0 {
		return
	}
	term, known := held[len(held)-1].Term, s.roster.Highest()
	if term > max(known, s.rumoured) && s.credible(term) {
		s.rumoured = term
		if s.callTerm != 0 {
			s.stopStamping()
		}
	}
}

// rosterChanged applies revocations, clones and write-offs to what is connected and held.
func (s *Server) rosterChanged() {
	for _, h := range s.clients.All {
		wasRevoked := h.Revoked
		if m, ok := s.roster.Member(h.Line); ok {
			h.Member = m
		} else if h.Mirror == nil || s.roster.ServerRevoked(*h.Mirror) {
			h.Revoked = true
		}
		if c := h.Session; c != nil && (h.Revoked != wasRevoked || h.Mirror == nil && s.roster.LineOf(h.Phone, state(c).proof.Boots) != h.Line) {
			s.drop(c)
		}
		h.Retry(false) // a seal that could not be checked may pass now
		s.fetcher.Resurvey()
	}
	if s.history.ApplyRevocations() {
		for _, h := range s.clients.All {
			s.history.Extend(h.Holdings.Index.Union(notes(h).excluded.Spans)) // another server's revocation may allow more than the one that was known
			s.distrustPages(h)
		}
	}
	s.checkpoints.DropRevoked()
	if s.roster.AnyServerRevoked() && s.runStore.Withhold(s.isExcluded) {
		s.mustReload = true
	}
}

// record adds a change to the open term's log.
func (s *Server) record(change roster.Change) error {
	if s.term == 0 {
		return ErrNotStamping
	}
	return s.roster.Append(s.term, s.cfg.Identity.Secret, change)
}

// announce records a change that every phone should have at once.
func (s *Server) announce(change roster.Change) error {
	if err := s.record(change); err != nil {
		return err
	}
	s.rosterChanged()
	for _, c := range s.clients.Seated() {
		s.shareRoster(c)
	}
	return nil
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
