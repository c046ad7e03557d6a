package server

import (
	"slices"
	"time"

	"lifeboat/internal/core/server/operator/admission"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

// This file has the acts by which a server takes the place of a site that was overrun. Package control puts them in order.

// mostWitnessed is how many ranges go in one record of the roster.
const mostWitnessed = 2048

// Door is the one at which devices wait until the operator has named the survivors.
func (s *Server) Door() *admission.Door { return &s.door }

// CanTakeOver reports whether the server has a term, or has the site's roster and lacks a term only because its door is shut.
func (s *Server) CanTakeOver() bool { return s.terms.Open() != 0 || s.terms.Due(false) }

// TakeOver opens a term if there is none, though the door is shut. After that the site cannot be left as it was.
func (s *Server) TakeOver() error {
	if s.terms.Due(false) {
		s.openTerm()
	}
	if s.terms.Open() == 0 {
		return ErrNotStamping
	}
	return nil
}

// PhoneCalls reports whether a phone is connected, or is waiting at the door.
func (s *Server) PhoneCalls(phone event.PhoneID) bool {
	h := s.clients.Device(phone)
	return h != nil && h.Session != nil || s.door.PhoneWaits(phone, s.now.Mono)
}

// ServerCalls is PhoneCalls for a spare or a mirror.
func (s *Server) ServerCalls(key trust.Key) bool {
	connected := func(h *client) bool { return *h.Mirror == key && h.Session != nil }
	return slices.ContainsFunc(s.clients.Mirrors, connected) || s.door.ServerWaits(key, s.now.Mono)
}

// RevokeSeized revokes, in one act, phones that may have been in other hands since a time. What a phone that is not revoked
// was holding of theirs by then is believed, whenever it comes. Anything else that has no stamp is held for review.
func (s *Server) RevokeSeized(phones []event.PhoneID, at time.Time) error {
	if len(phones) == 0 {
		return nil
	}
	defer s.spreadRoster() // once, so that each remaining phone is sent one message
	s.recordBlindSpells(true)
	for _, phone := range phones {
		if err := s.record(roster.Change{Revoke: phone, Seized: at.UnixMilli()}); err != nil {
			return err
		}
	}
	for _, c := range s.clients.Seated() {
		s.askWitness(c)
	}
	return nil
}

// CutOff revokes the servers that were seized at a time, and bounds what is trusted of the phones that were. What those
// servers stamped later leaves the charts for review. What any other has stamped of those phones' since then is flagged,
// unless it has a witness. It must wait for the rebuild.
func (s *Server) CutOff(root trust.Secret, servers []trust.Key, at time.Time) error {
	if s.Commit(); s.rebuilding() {
		return ErrRebuilding
	}
	late, err := s.stampedAfter(at)
	if err != nil {
		return err
	}
	for i := range s.roster.Size() {
		if m := s.roster.Members()[i]; m.Seized != 0 && !m.Bounded { // one record bounds all that have its time
			before := &roster.Before{Seized: m.Seized, Stamped: s.history.Extent.Minus(late), Bounded: true}
			if err := s.announce(roster.Change{Before: before}); err != nil {
				return err
			}
		}
	}
	for _, key := range servers {
		due, err := s.checkRevocation(root, key)
		if due {
			err = s.revokeServer(root, key, late)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// CountStampedAfter is how many known entries other servers stamped after a time.
func (s *Server) CountStampedAfter(at time.Time) (int, error) {
	late, err := s.stampedAfter(at)
	return slices.DeleteFunc(slices.Clone(late.Intersect(s.history.Extent)), s.stampedHere).Len(), err
}

// CountBrought is how many of a seized phone's writes are in the history on a witness's word alone. Witnesses also carry
// writes that had been stamped before the phone was seized, and those do not count.
func (s *Server) CountBrought(m *roster.Member) (n int) {
	for _, id := range s.ledger.FirstStampedIn(m.Phone, m.Untrusted(s.history.Extent)) {
		if m.Written.Has(id) {
			n++
		}
	}
	return n
}

func (s *Server) stampedHere(span event.Span) bool {
	key, _ := s.roster.ServerOf(span.Term)
	return key == s.Key()
}

// LastStampOfOthers is the latest time at which another server is known to have stamped a record that is in the history.
func (s *Server) LastStampOfOthers() time.Time {
	var last int64
	for _, it := range s.history.Runs.Items() {
		if !s.stampedHere(it.Span) {
			last = max(last, it.Time)
		}
	}
	return time.Unix(last, 0)
}

// stampedAfter is the positions of each term from its first stamp after a time. A clock that was set back later hides none.
func (s *Server) stampedAfter(at time.Time) (event.Spans, error) {
	var late event.Spans
	for _, it := range s.history.Runs.Items() {
		if it.Time <= at.Unix() || late.Has(it.Span.First()) {
			continue
		}
		read, _ := s.ledger.Reader(it.Span)
		entries, err := read()
		if err != nil {
			return nil, err
		}
		if i := slices.IndexFunc(entries, func(e event.Entry) bool { return e.Stamped > at.Unix() }); i >= 0 {
			late = late.Union(event.Spans{{Term: it.Span.Term, From: entries[i].Position.Seq, To: event.MaxSeq}})
		}
	}
	return late, nil
}

func (s *Server) onCarrying(c *session, list *wire.Carrying) error {
	err := s.writes.holders.Listed(c, list, s.afterRebuild())
	if err == nil {
		s.askWitness(c)
	}
	return err
}

func (s *Server) askWitness(c *session) {
	for _, ask := range s.writes.holders.WitnessAsks(c, s.clock.Present()) {
		s.sendNow(c, ask)
	}
}

// onWitness puts what a holder had on the roster, so that no server or app takes those writes for a thief's.
func (s *Server) onWitness(c *session, m *wire.Witness) error {
	if s.terms.Open() == 0 {
		return nil // it lists its writes again in the next term
	}
	news, err := s.writes.holders.TakeWitness(c, m)
	for ids := range slices.Chunk(news, mostWitnessed) {
		_ = s.announce(roster.Change{Before: &roster.Before{Seized: m.Seized, Witnessed: ids}}) // the term is open, so it cannot fail
	}
	return err
}
