package server_test

import (
	"slices"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
)

func TestTheOperatorIsWarnedWellBeforeThePhonesAreFull(t *testing.T) {
	s := newSite(t, server.Config{PageSize: 64}, slices.Repeat([]phone.Config{{Budget: 300_000}}, 4)...)
	var warned server.Room
	for s.server.Status().Unsafe == 0 {
		if room := s.server.Exposure().Room; warned.Warning == "" {
			warned = room
		}
		s.writeScans(32)
		s.syncAll()
		s.run(time.Second)
	}
	full := s.server.Exposure().Room
	if warned.Warning == "" || 10*warned.History > 6*full.History || 10*warned.History < 4*full.History {
		t.Errorf("first warned at %+v, and writes stopped becoming safe at %+v", warned, full)
	}
}

func TestThePageThatIsBeingFilledCountsTowardsFull(t *testing.T) {
	s := newSite(t, server.Config{}, slices.Repeat([]phone.Config{{Budget: 300_000}}, 4)...)
	for s.server.Status().Unsafe == 0 {
		s.writeScans(32)
		s.syncAll()
	}
	if room := s.server.Exposure().Room; room.Warning == "" {
		t.Errorf("writes have stopped becoming safe, with no warning: %+v", room)
	}
}
