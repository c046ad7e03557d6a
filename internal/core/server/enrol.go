package server

import (
	"errors"
	"time"

	"lifeboat/internal/core/server/operator/admission"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/unlock"
)

// A new enrolment is offered to a few phones, and to all once those have had this long to confirm it.
const witnessPatience = time.Second

func (s *Server) witnesses() admission.Witnesses {
	return admission.CountWitnesses(s.roster, s.clients, s.roll.RosterProven(s.members.founding.Founder()))
}

// enrol returns nil once the joining phone is on the roster, and that is as safe on earlier phones as a write would be.
func (s *Server) enrol(c *session) error {
	if err := s.members.gate.CheckJoiner(c); err != nil {
		return err
	}
	proof := s.members.gate.Proof(c)
	waited := s.members.gate.Waited(c)
	if s.terms.Open() == 0 {
		return admission.NotYet(waited, ErrNotStamping)
	}
	if s.door.ShutToPhones() {
		return admission.NotYet(waited, errors.New("this server takes no new phone until its operator has named the survivors"))
	}
	if _, enrolled := s.roster.Member(proof.Phone); !enrolled {
		if err := s.addMember(proof.Join, s.rescueAddressOf(c), waited); err != nil {
			return err
		}
	}
	member, _ := s.roster.Member(proof.Phone)
	if member.Key != proof.Join.Key {
		return errors.New("this phone's number is taken; join again from an empty folder")
	}
	return s.awaitWitnesses(member, waited)
}

func (s *Server) addMember(join *wire.Join, address []unlock.Address, waited time.Duration) error {
	slip, err := s.members.slips.Check(join)
	if err != nil {
		return err
	}
	s.considerFounding()
	early := s.members.founding.Founder()
	if !early && !slip.Override {
		if err := s.witnesses().CanHold(s.clients.CountOnline(), waited); err != nil {
			return err
		}
	}
	enrolment := s.members.slips.Use(join, early)
	enrolment.RescueAddresses = address
	enrolment.Joined = s.clock.Site()
	return s.record(enrolment)
}

// awaitWitnesses sends phones an enrolment, and returns nil once it needs no more of them.
func (s *Server) awaitWitnesses(member roster.Member, waited time.Duration) error {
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
	err := s.witnesses().Hold(member, waited)
	if err != nil && waited > witnessPatience { // those that were offered it are slow, or do not count
		for other := range s.clients.Online {
			s.shareRoster(other)
		}
	}
	return err
}

// considerFounding runs before any entry is sent, so that each phone has its record first.
func (s *Server) considerFounding() {
	begun := len(s.history.Extent)+len(s.writes.sequencer.Uncommitted()) > 0
	change, closed := s.members.founding.Consider(s.now.Mono, s.history.Extent, begun)
	if change != nil {
		_ = s.announce(*change) // the term is open, so it cannot fail
	}
	if closed {
		s.members.founding.Close()
	}
}
