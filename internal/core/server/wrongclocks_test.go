package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
)

// A blank server meets phones that slept through the last term, and whose clocks do not agree with its own.
func TestAWriteComesLastWhicheverClocksAreWrong(t *testing.T) {
	const day = 24 * time.Hour
	for name, wrong := range map[string]struct {
		phones, server time.Duration
		alone          bool // one phone, which cannot outvote it
	}{
		"phones an hour slow":    {phones: -time.Hour},
		"phones a week slow":     {phones: -7 * day},
		"phones an hour fast":    {phones: time.Hour},
		"a server an hour fast":  {server: time.Hour},
		"a server two days slow": {server: -2 * day},
		"a server a year slow":   {server: -365 * day},
		"no date, and one phone": {server: -20000 * day, alone: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, server.Config{}, make([]phone.Config, 5)...)
			awake, slept := s.phones[:3], s.phones[3:]
			if wrong.alone {
				slept = slept[:1]
			}
			s.now.Wall += (3 * day).Milliseconds()
			s.restartDated()
			s.connect(s.phones...)
			s.run(2 * time.Second)
			s.restartDated()
			s.connect(awake...)
			s.run(2 * time.Second)
			must(awake[0].Write(s.now, pressure(125)))
			s.run(time.Second)
			s.expectAllSafe()

			s.now.Wall += wrong.phones.Milliseconds()
			s.skew = wrong.server - wrong.phones
			s.replace()
			s.restartDated()
			must(slept[0].Write(s.now, pressure(70)))
			s.connect(slept...)
			s.run(10 * time.Second)
			s.connect(awake...)
			s.run(5 * time.Second)
			s.expectLast(`{"systolic":70}`)
		})
	}
}
