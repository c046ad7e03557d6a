package server

import (
	"errors"
	"fmt"

	"lifeboat/internal/core/server/operator/admission"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/wire"
)

// A Slip is an invitation that can still be used.
type Slip = admission.Slip

// Invite is MakeSlip for a carer's phone. With override, the enrolment does not wait for other phones to hold it.
func (s *Server) Invite(name, ward string, override bool) (wire.Invitation, error) {
	return s.MakeSlip(Slip{Name: name, Ward: ward, Override: override})
}

// CheckSlip says why no slip can be made in a name and a ward, if none can.
func (s *Server) CheckSlip(name, ward string) error {
	if err := admission.CheckNames(name, ward); err != nil {
		return err
	}
	return s.members.slips.CheckNameFree(name)
}

// MakeSlip makes a one-use invitation, and cancels any earlier one in the name, whichever server made it.
func (s *Server) MakeSlip(slip Slip) (wire.Invitation, error) {
	name := slip.Name
	if err := s.CheckSlip(name, slip.Ward); err != nil {
		return wire.Invitation{}, err
	}
	if len(s.cfg.Addresses) == 0 {
		return wire.Invitation{}, errors.New("the server has no address to give to phones")
	}
	if _, err := s.cancelSlips(name); err != nil {
		return wire.Invitation{}, err
	}
	if err := s.cancelOthersSlips(name); err != nil {
		return wire.Invitation{}, err
	}
	now := roster.Moment{Term: s.terms.Open(), Time: s.clock.Agreed()}
	token, err := s.members.slips.Make(slip, now)
	if err == nil {
		s.logSlip(slip)
	}
	return wire.Invitation{URL: s.cfg.Addresses[0], Site: s.cfg.Identity.Site, Token: token}, err
}

// Slips lists this server's unused invitations, by name.
func (s *Server) Slips() ([]Slip, error) { return s.members.slips.Unused() }

// SlipStates says how far the phone of each of this server's invitations has come.
func (s *Server) SlipStates() (map[string]admission.SlipState, error) {
	return s.members.slips.States(s.clients)
}

// CancelSlip kills the unused invitation in a name.
func (s *Server) CancelSlip(name string) error {
	cancelled, err := s.cancelSlips(name)
	if err == nil && cancelled == 0 {
		return fmt.Errorf("no unused slip is in the name %q on this server; making a slip in that name ends any that another server made", name)
	}
	return err
}

// cancelOthersSlips goes by the name, since only the server that made a slip knows of it.
func (s *Server) cancelOthersSlips(name string) error {
	if s.cfg.New || s.roster.OnlyServer(s.cfg.Identity.Cert.Key) {
		return nil
	}
	return s.announce(roster.Change{Cancel: &roster.Cancellation{Name: name}, Renewed: s.clock.Agreed()})
}

func (s *Server) cancelSlips(name string) (int, error) {
	changes, err := s.members.slips.Cancellations(name)
	if err != nil {
		return 0, err
	}
	for _, change := range changes {
		if err := s.announce(change); err != nil {
			return 0, err
		}
	}
	return len(changes), nil
}
