package server

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"lifeboat/internal/core/server/stamping/terms"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
)

// Revoke shuts some phones out for good. They may still hand over sealed history, and their writes are held for review.
// Any unused slip in one of their names dies too. If any name is unknown, nothing is changed.
func (s *Server) Revoke(names ...string) error {
	if err := s.checkRevocable(names); err != nil {
		return err
	}
	var known []string
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		_, err := s.cancelSlips(name)
		switch m, unknown := s.members.desk.Named(name); {
		case unknown != nil: // its slip may have been used, on a later copy of this disk
			s.Commit()
			err = cmp.Or(err, s.announce(s.members.desk.RevocationOfName(name)))
		case m.Revoked && !m.Held: // another revocation of that phone ends no slip
			err = cmp.Or(err, s.cancelOthersSlips(name))
			fallthrough
		default:
			known = append(known, name)
		}
		if err != nil {
			return err
		}
	}
	defer s.spreadRoster() // once, so that each remaining phone is sent one message and not one for each revocation
	s.recordBlindSpells(true)
	for _, name := range known {
		m, _ := s.members.desk.Named(name)
		change := s.revocationOf(m.Phone)
		change.Asked = &roster.Asked{Name: name}
		if err := s.record(change); err != nil {
			return err
		}
	}
	return nil
}

// checkRevocable fails unless each name is a phone's, or that of an unused slip.
func (s *Server) checkRevocable(names []string) error {
	slips, err := s.Slips()
	if len(names) == 0 {
		return errors.New("name the phones to revoke")
	}
	for _, name := range names {
		if !slices.ContainsFunc(slips, func(slip Slip) bool { return slip.Name == name }) {
			_, unknown := s.members.desk.Named(name)
			err = cmp.Or(err, unknown)
		}
	}
	if err != nil && len(names) > 1 {
		return fmt.Errorf("%w, so none was revoked", err)
	}
	return err
}

func (s *Server) revocationOf(phone event.PhoneID) roster.Change {
	s.Commit() // so that the revocation lists all that is stamped
	change := s.members.desk.Revocation(phone)
	if m, _ := s.roster.Member(phone); !m.Revoked { // a held revocation has shut it out already
		change.Written = s.writtenBy(phone)
	}
	return change
}

// act announces the change that the desk has made of a request, if there is one.
func (s *Server) act(change *roster.Change, err error) error {
	if change == nil {
		return err
	}
	return s.announce(*change)
}

// ChangeWard has a phone serve another ward or, with none, every ward. No patient moves.
func (s *Server) ChangeWard(name, ward string) error {
	return s.act(s.members.desk.ChangeWard(name, ward))
}

// reinstatePhones waits again for written-off phones that are back at work.
func (s *Server) reinstatePhones() {
	for _, change := range s.members.desk.TakeBackAtWork(s.rebuilding) {
		_ = s.announce(change) // with no term open it fails, and is done after the phone's next write
	}
}

// WriteOffGap stops some missing positions holding the site in the gaps state, or undoes that. They stay listed,
// and are still fetched if a holder turns up.
func (s *Server) WriteOffGap(gap event.Spans, off bool) error {
	s.announceHoles()
	err := s.act(s.members.desk.WriteOffGap(gap, off))
	if errors.Is(err, terms.ErrTooLarge) {
		return fmt.Errorf("%w; write off one range at a time", err)
	}
	return err
}

// endWriteOffs records which written-off positions are back, and safe.
func (s *Server) endWriteOffs() {
	if found := s.members.found.Take(s.now.Mono, s.history, s.Unsafe); len(found) > 0 {
		_ = s.announce(roster.Change{Found: found}) // the term is open, so it cannot fail
	}
}

// ConfirmRoster is the operator's word that the roster has every phone of the site, where the phones cannot prove it.
func (s *Server) ConfirmRoster() error {
	awaited, _ := s.roster.Lacking()
	switch {
	case s.terms.Open() == 0:
		return ErrNotStamping
	case len(awaited) == 0 && s.roster.Founded(s.history.Extent):
		return nil
	case !s.members.founding.Founder() && s.rebuilding():
		return errors.New("wait for the rebuild to end, since the phones may yet bring the rest of the roster")
	}
	return s.announce(roster.Change{Founding: &roster.Founding{Confirmed: true, Lost: awaited}})
}
