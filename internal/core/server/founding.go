package server

import (
	"errors"
	"time"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
)

const (
	founderKey = "sf"
	// A site whose phones have all been connected for this long, with no more on their way, is set up.
	setUpAfter = 10 * time.Second
)

// founding is a site's first days. Its first phones must be able to join one by one, with no other awake to witness it.
// Only the disk that enrolled them then knows that it has them all, until it closes their list with a roster.Founding.
type founding struct {
	founder bool          // this is that disk, undamaged and not a copy, and the list is still open
	apart   time.Duration // when some phone was last not connected; zero until there are three
}

// loadFounding works out whether this disk is the founder. Damage ends that for good, since what it took is unknown.
func (s *Server) loadFounding() {
	var original string
	marked := pack.Load(s.store, founderKey, &original) == nil
	switch {
	case s.cfg.New && s.roster.Highest() == 0:
		s.founder = true
		s.store.Put(founderKey, pack.Record(s.cfg.Disk))
	case !marked:
	case s.roster.Torn() || s.roster.Highest() == 0:
		s.resign()
	default:
		s.founder = original == s.cfg.Disk
	}
}

// resign ends this disk's claim to know all of the first phones.
func (s *Server) resign() {
	s.founder = false
	s.store.Put(founderKey, nil)
}

// firstPhones counts the enrolments that had no witness. If another's roster adds to them, some other disk has been
// the founder too: this one is a copy from before its first start, or a snapshot.
func (s *Server) firstPhones() (n int) {
	for _, m := range s.roster.Members() {
		if m.Early && m.Line == m.Phone {
			n++
		}
	}
	return n
}

// considerFounding closes the list once there are three phones, and either something to lose or a site that is set up.
// The record goes to each phone ahead of any entry.
func (s *Server) considerFounding() {
	if !s.founder {
		return
	}
	begun := len(s.history.Extent)+len(s.sequencer.Uncommitted()) > 0
	// The term is open, so neither record can fail.
	switch {
	case s.roster.Founded(s.history.Extent):
	case s.clients.ExpectedLines() >= event.SafeCopies && (begun || s.setUp()):
		_ = s.announce(roster.Change{Founding: &roster.Founding{}})
	case begun && s.roster.Size() > 0 && !s.roster.BeganSmall():
		_ = s.announce(roster.Change{BeganSmall: true})
		return
	default:
		return
	}
	s.founder = false
	s.store.Delete(founderKey)
}

func (s *Server) setUp() bool {
	if s.apart == 0 || s.clients.CountOnline() < s.clients.ExpectedLines() {
		s.apart = s.now.Mono
	}
	if s.now.Mono-s.apart < setUpAfter {
		return false
	}
	s.apart = s.now.Mono // slips are looked at only now and then
	unused, err := s.Slips()
	return err == nil && len(unused) == 0
}

// ConfirmRoster is the operator's word that the roster has every phone of the site, where the phones cannot prove it.
func (s *Server) ConfirmRoster() error {
	awaited, _ := s.roster.Lacking()
	switch {
	case s.terms.Open() == 0:
		return ErrNotStamping
	case len(awaited) == 0 && s.roster.Founded(s.history.Extent):
		return nil
	case !s.founder && s.rebuilding():
		return errors.New("wait for the rebuild to end, since the phones may yet bring the rest of the roster")
	}
	return s.announce(roster.Change{Founding: &roster.Founding{Confirmed: true, Lost: awaited}})
}
