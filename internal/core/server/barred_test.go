package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/model/unlock"
)

// upgradedServer is a site whose six phones have no keys, as under 0.6.0, and have yet to meet its upgraded server.
func upgradedServer(t *testing.T) *site {
	s := newSite(t, server.Config{}, make([]phone.Config, 6)...)
	s.cfg.Dealer = unlock.NewDealer([32]byte{1})
	s.restart()
	s.run(3 * time.Second)
	return s
}

func (s *site) expectBarredAfter(d time.Duration, want int) {
	s.t.Helper()
	s.run(3 * time.Second)
	s.pass(d)
	s.run(3 * time.Second)
	if got := len(s.server.Roster().Barred()); got != want {
		s.t.Fatalf("%v later, disks are locked against %d phones, and not %d", d, got, want)
	}
}

func TestARevokedPhoneIsBarredADayAfterTheLastPhoneWithNoKeysWasUpgraded(t *testing.T) {
	s := upgradedServer(t)
	s.connect(s.phones[:4]...)
	s.run(3 * time.Second)
	check(t, s.server.Revoke("phone-3"))
	s.unplug(s.phones[3])
	s.expectBarredAfter(20*time.Hour, 0)
	s.connect(s.phones[4])
	s.expectBarredAfter(20*time.Hour, 0)
	s.expectBarredAfter(5*time.Hour, 1)
}

func TestARevokedPhoneIsBarredAfterADayInWhichNoOldPhoneCame(t *testing.T) {
	s := upgradedServer(t)
	for range 3 {
		s.enrol(phone.Config{})
	}
	check(t, s.server.Revoke("phone-0"))
	s.expectBarredAfter(20*time.Hour, 0)
	s.expectBarredAfter(5*time.Hour, 1)
}
