package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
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
