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

func TestTheDaysOfRoomFollowTheLastDaysPages(t *testing.T) {
	s := sharingSite(t, 6, 1<<20)
	for range 5 {
		s.pass(7 * time.Hour)
		s.writePages(1)
	}
	room := s.server.Exposure().Room
	perDay := room.History * 4 / 5
	if f := room.Forecast; f == nil || f.DaysLeft != int((room.Capacity-room.History)/perDay) || f.AddPhones == 0 {
		t.Errorf("at %d bytes a day, %+v has the forecast %+v", perDay, room, f)
	}
}
