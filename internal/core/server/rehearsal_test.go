package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
)

func TestPhotosThatAreSafeOnAbsentPhonesStillCountAsSavedAfterARestart(t *testing.T) {
	day, night := phone.Config{Budget: 50_000_000}, phone.Config{Budget: 400_000}
	s := newSite(t, server.Config{}, day, day, day, night, night, night)
	s.write(1)
	s.syncAll()
	s.restart()
	s.connect(s.phones[:3]...)
	s.run(3 * time.Second)
	s.photograph(30)
	s.run(3 * time.Second)
	s.expectAllSafe()

	s.restart()
	s.connect(s.phones[3:]...)
	s.run(3 * time.Second)
	s.syncAll()
	s.run(30 * time.Second)
	if saved, notYet := s.server.Saved(); saved.Len() != 31 || notYet != 0 {
		t.Errorf("%d entries count as saved, and %d as not yet", saved.Len(), notYet)
	}
}

func TestPhotosThatNeverHadRoomAreLeftOutOfARehearsal(t *testing.T) {
	s := crowdedSite(t)
	waiting := s.waiting()["photo"]
	for _, when := range []string{"before", "after"} {
		if _, notYet := s.server.Saved(); waiting == 0 || notYet != waiting {
			t.Errorf("%s a restart, %d photos wait and %d entries are left out", when, waiting, notYet)
		}
		s.restart()
		s.connect(s.phones...)
		s.run(10 * time.Second)
	}
}
