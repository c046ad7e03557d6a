package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/unlock"
)

func TestTheKeyStaysOnTheDiskUntilEveryShiftHasBeenUpgraded(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 6)...) // with no dealer, as in an earlier release
	s.cfg.Dealer = unlock.NewDealer([32]byte{1})
	holdAfter := func(shift []*phone.Phone) bool {
		s.connect(shift...)
		s.run(3 * time.Second)
		return s.server.DiskLock() == unlock.OwnKit
	}
	day, night := s.phones[:3], s.phones[3:]
	for range 2 {
		if s.restart(); holdAfter(day) {
			t.Fatal("the key left the disk, and no phone of the night shift could give it back")
		}
	}
	if !holdAfter(night) {
		t.Fatal("the key stayed, with every phone upgraded")
	}
	if s.replace(); !holdAfter(day) {
		t.Fatal("a later replacement waited for the night shift")
	}
}

func TestAReplacementInAnUpgradeWaitsForTheOtherShift(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 6)...)
	s.cfg.Dealer = unlock.NewDealer([32]byte{1})
	lockAfter := func(shift []*phone.Phone) unlock.Lock {
		s.connect(shift...)
		s.run(3 * time.Second)
		return s.server.DiskLock()
	}
	day, night := s.phones[:3], s.phones[3:]
	s.restart()
	lockAfter(day)
	if s.replace(); lockAfter(day) != unlock.Open {
		t.Fatal("the key left the replacement's disk, and no phone of the night shift could give it back")
	}
	if lockAfter(night) != unlock.OwnKit {
		t.Fatal("the key stayed, with every phone upgraded")
	}
}

func TestOnlyAPhoneThatSignsCarersInCanTellTheirPINs(t *testing.T) {
	s := newSite(t, server.Config{Dealer: unlock.NewDealer([32]byte{1})}, make([]phone.Config, 4)...)
	p := s.phones[0]
	check(t, s.server.ChangeCarers([]roster.Carer{must(roster.NewCarer("Amal", "1234", s.random))}))
	for _, away := range []bool{false, true} {
		for _, role := range []roster.Role{roster.RoleHolder, roster.RoleReader} {
			if away {
				s.unplug(p)
			}
			check(t, s.server.ChangeRole(p.Status().Self.Name, role))
			if away {
				s.connect(p)
			}
			s.run(3 * time.Second)
			if _, listed := p.Roster().Carer("Amal"); !listed || (p.SignIn(s.now, "Amal", "1234") == nil) != role.Reads() {
				t.Errorf("made a %v while away was %v, it can tell the PIN: %v", role, away, !role.Reads())
			}
		}
	}
	if dealing := s.server.Roster().Dealing(); dealing.Time != 0 {
		t.Errorf("a change of role was taken for an upgrade: %+v", dealing)
	}
	if old := must(roster.NewCarer("Bea", "5678", s.random)); !old.HasPIN("5678", s.cfg.Dealer.PINKey()) {
		t.Error("a PIN that 0.7.0 set no longer works")
	}
}
