package server_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
)

func TestTheStatedRoomIsTheRoomThatThereIs(t *testing.T) {
	const budget = 100_000
	for name, c := range map[string]struct {
		phones, tablets int
		tablet          phone.Config
	}{
		"no tablet":                   {phones: 10},
		"one that keeps all":          {10, 1, phone.Config{Budget: 30 * budget, KeepAll: true}},
		"two that keep all":           {10, 2, phone.Config{Budget: 30 * budget, KeepAll: true}},
		"three that keep all":         {10, 3, phone.Config{Budget: 5 * budget, KeepAll: true}},
		"two that take shares":        {10, 2, phone.Config{Budget: 30 * budget}},
		"two, and too few for shares": {4, 2, phone.Config{Budget: 30 * budget, KeepAll: true}},
		"two, and two phones":         {2, 2, phone.Config{Budget: 30 * budget, KeepAll: true}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := sharingSite(t, c.phones, budget)
			for range c.tablets {
				s.enrol(c.tablet)
			}
			s.syncAll()
			var last server.Exposure // while every write still became safe
			for s.server.Status().Unsafe < 2*sharesPage {
				if s.server.Status().Unsafe == 0 {
					last = s.server.Exposure()
				}
				s.writePages(1)
			}
			if room := last.Room; room.Warning == "" || room.History < room.Capacity*2/3 || room.History > 2*room.Capacity {
				t.Errorf("just before saving stopped, the room was %+v", room)
			}
			if room := s.server.Exposure().Room; !strings.Contains(room.Warning, "are full") {
				t.Errorf("once saving had stopped, the room was %+v", room)
			}
			t.Log(last.Room.History, "of", last.Room.Capacity)
		})
	}
}

// A first copy on a phone with plenty of room must not get a photo into the room that the others keep for pages.
func TestPhotosThatGatherCopiesByTurnsLeaveRoomForOtherRecords(t *testing.T) {
	s := newSite(t, server.Config{}, slices.Concat([]phone.Config{{}}, slices.Repeat([]phone.Config{{Budget: 1_000_000}}, 2))...)
	s.syncAll()
	author, others := s.phones[0], s.phones[1:]
	for _, p := range others {
		s.unplug(p)
	}
	var photos []event.ID
	for range 30 {
		photos = append(photos, s.writeLarge(author, 40_000))
		s.run(2 * time.Second)
	}
	for _, p := range slices.Repeat(others, 2) {
		s.connect(p)
		s.run(3 * time.Second)
		s.unplug(p)
	}
	waiting := len(slices.DeleteFunc(photos, func(id event.ID) bool { return s.told[id] == event.Safe }))
	large := s.server.Exposure().Large
	if waiting > 20 || large.Waiting != waiting || large.Kept > 700_000 {
		t.Errorf("%d photos wait, and the status says %+v", waiting, large)
	}
	t.Log(waiting, large)
}

func TestAShiftWithNoPhoneIsWarnedOf(t *testing.T) {
	s := sharingSite(t, 8, 0)
	s.writePages(4)
	warned := func() bool {
		return strings.Contains(strings.Join(s.server.Exposure().Warnings, " "), "smallest shift")
	}
	hours := func(n int) {
		for range n * 3600 / 5 {
			s.now.Wall, s.now.Mono = s.now.Wall+5000, s.now.Mono+5*time.Second
			s.run(time.Millisecond)
		}
	}
	if warned() {
		t.Fatal("a warning before any shift is known")
	}
	for _, p := range s.phones {
		s.unplug(p)
	}
	hours(6)
	s.connect(s.phones...)
	s.syncAll()
	if !warned() {
		t.Errorf("no warning after a night with no phone: %+v", s.server.Exposure())
	}
}
