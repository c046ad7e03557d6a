package server

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"lifeboat/internal/core/clients"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

const enrolTimeout = 15 * time.Second

var errUnproven = errors.New("this server knows of fewer than three phones, and cannot tell whether the site has more; " +
	"open the app on any others, or run `lifeboat confirm-roster`, and join again with the same link")

func errTooFewWitnesses(needed int) error {
	return fmt.Errorf("too few enrolled phones are awake to hold this enrolment, and a replacement server might not know of it; "+
		"open the app on %d of them and join again with the same link, or invite with --override", needed)
}

func (s *Server) checkNameFree(name string) error {
	if slices.ContainsFunc(s.roster.Members(), func(m roster.Member) bool { return m.Label == name && clients.Expected(m) }) {
		return fmt.Errorf("a phone named %q is already enrolled; choose another name, or write that phone off first", name)
	}
	return nil
}

// enrol returns nil once the joining phone is on the roster, and that is as safe on earlier phones as a write would be.
func (s *Server) enrol(c *session) error {
	waited := s.now.Mono - state(c).challenged
	if s.terms.Open() == 0 {
		return notYet(waited, ErrNotStamping)
	}
	join := state(c).proof.Join
	member, enrolled := s.roster.Member(state(c).proof.Phone)
	if !enrolled {
		if err := s.addMember(join, waited); err != nil {
			return err
		}
		member, _ = s.roster.Member(state(c).proof.Phone)
	}
	if member.Key != join.Key {
		return errors.New("this phone's number is taken; join again from an empty folder")
	}
	offered := 0
	for other := range s.clients.Online {
		if !other.RosterHeld.Has(member.Record) && offered < 2*event.SafeCopies {
			offered++
			s.shareRoster(other)
		}
	}
	if member.Early || member.Override {
		return nil
	}
	witnesses := s.witnessing()
	if witnesses.proves(member) {
		return nil
	}
	if waited > time.Second { // those that were offered it are slow, or do not count
		for other := range s.clients.Online {
			s.shareRoster(other)
		}
	}
	return notYet(waited, errTooFewWitnesses(witnesses.needed(member)))
}

func notYet(waited time.Duration, otherwise error) error {
	if waited < enrolTimeout {
		return errNotYet
	}
	return otherwise
}

// addMember puts a phone on the roster, unless its enrolment plainly cannot be finished: the roll call would wait for it.
func (s *Server) addMember(join *wire.Join, waited time.Duration) error {
	made, err := s.slipFor(join)
	if err != nil {
		return err
	}
	s.considerFounding()
	early := s.founder
	if !early && !made.Override {
		witnesses := s.witnessing()
		needed := roster.Witnesses(witnesses.enrolled, witnesses.proven)
		if witnesses.enrolled < needed {
			return notYet(waited, errUnproven)
		}
		if s.clients.CountOnline() < needed {
			return notYet(waited, errTooFewWitnesses(needed))
		}
	}
	if !s.terms.HasRoom(0) {
		s.openTerm()
	}
	made.UsedBy = roster.IDOf(join.Key)
	s.saveSlip(made)
	return s.terms.Record(roster.Change{
		Enrol: &roster.Enrolment{Key: join.Key, Name: made.Name, Ward: made.Ward, Early: early}, Override: made.Override && !early,
	})
}
