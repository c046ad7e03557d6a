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
		return s.server.PhonesHoldKey()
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
