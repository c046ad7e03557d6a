package server

import (
	"errors"
	"fmt"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

// named finds a line by what the status calls it.
func (s *Server) named(name string) (roster.Member, error) {
	for _, m := range s.roster.Members() {
		if m.Label == name {
			return m, nil
		}
	}
	return roster.Member{}, fmt.Errorf("no phone is named %q", name)
}

// Revoke shuts a phone out for good. It may still hand over sealed history, and its writes are held for review.
// Any unused slip in its name dies with it.
func (s *Server) Revoke(name string) error {
	cancelled, err := s.cancelSlips(name)
	if err != nil {
		return err
	}
	m, err := s.named(name)
	if err != nil && cancelled > 0 {
		return nil // no phone had joined yet
	}
	if err != nil || m.Revoked {
		return err
	}
	return s.announce(s.revocationOf(m.Phone))
}

func (s *Server) revocationOf(phone event.PhoneID) roster.Change {
	change := roster.Change{Revoke: phone}
	if s.state() != Rebuilding && s.terms.HasRoom(len(s.history.Extent.Append(nil))) {
		change.Stamped = s.history.Extent
	}
	return change
}

// WriteOffPhone stops the roll call waiting for a phone, or starts it again.
func (s *Server) WriteOffPhone(name string, off bool) error {
	m, err := s.named(name)
	if err != nil || m.WrittenOff == off && !m.Superseded {
		return err
	}
	return s.announce(roster.Change{WriteOff: &roster.WriteOff{Line: m.Line, Undo: !off}})
}

// WriteOffGap stops some missing positions holding the site in the gaps state, or undoes that. They stay listed,
// and are still fetched if a holder turns up.
func (s *Server) WriteOffGap(gap event.Spans, off bool) error {
	if off {
		gap = gap.Intersect(s.history.Extent)
		if gap = gap.Minus(s.ledger.Held(gap)); len(gap) == 0 {
			return errors.New("nothing is missing at those positions")
		}
		if !s.terms.HasRoom(len(gap.Append(nil))) {
			return errors.New("those gaps are in too many pieces to record; write off one range at a time, and restart the server when that is refused too")
		}
	} else if len(gap.Intersect(s.roster.WrittenOff())) == 0 {
		return errors.New("nothing is written off at those positions")
	}
	return s.announce(roster.Change{WriteOff: &roster.WriteOff{Gap: gap, Undo: !off}})
}

// RevokeServer shuts out a stolen server. What this server knows of now stays valid, and nothing later is.
func (s *Server) RevokeServer(root trust.Secret, key trust.Key) error {
	switch {
	case root.Key() != s.cfg.Identity.Site:
		return errors.New("that kit belongs to another site")
	case key == s.cfg.Identity.Cert.Key:
		return errors.New("a server cannot revoke itself; start a replacement with the kit, and revoke from there")
	case s.state() == Rebuilding:
		return errors.New("wait for the rebuild to end, so that all that the server had validly stamped is known")
	}
	revocation := &roster.Revocation{Key: key, Positions: s.history.Extent, Roster: s.roster.Vector()}
	revocation.Sign(root)
	return s.announce(roster.Change{RevokeServer: revocation})
}

// RecordToken puts an API token, or its revocation, on the roster, unless that is no news.
func (s *Server) RecordToken(token roster.Token) error {
	if known, ok := s.roster.Token(token.Hash); ok && (known.Revoked || !token.Revoked) {
		return nil
	}
	if s.terms.Open() != 0 && !s.terms.HasRoom(0) {
		s.openTerm()
	}
	if err := s.terms.Record(roster.Change{Token: &token}); err != nil {
		return err
	}
	s.shareActs()
	return nil
}
