package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/core/server/stamping/sequencer"
	"lifeboat/internal/model/event"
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

func TestSavedEntriesThatAreSentAgainAreNotLeftOutOfARehearsal(t *testing.T) {
	write := event.Write{Entities: []event.Entity{photographedPatient}, Kind: "note", Body: []byte(`{}`)}
	for how, send := range map[string]func(s *server.Server, key string){
		"through the API": func(s *server.Server, key string) { must(s.Submit(key, write)) },
		"by an import":    func(s *server.Server, key string) { must(s.Import(sequencer.KeyedEvent(key, write), 0)) },
	} {
		s := newSite(t, server.Config{}, phone.Config{}, phone.Config{}, phone.Config{})
		s.write(1)
		s.syncAll()
		send(s.server, "old")
		s.run(3 * time.Second)
		s.expectAllSafe()

		s.restart()
		s.connect(s.phones[:2]...)
		s.run(30 * time.Second)
		for range 2 {
			send(s.server, "old")
			send(s.server, "new")
			s.run(time.Second)
			if saved, notYet := s.server.Saved(); saved.Len() != 2 || notYet != 1 {
				t.Errorf("%s: %d entries count as saved, and %d as not yet", how, saved.Len(), notYet)
			}
		}
	}
}
