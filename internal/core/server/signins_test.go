package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
)

func TestABrowsersWriteAfterASignOutIsFlaggedThoughItsServerDiedFirst(t *testing.T) {
	s, phones := working(t, "n1", "n2", "n3", "d1", "d2", "d3", "d4")
	night, day := phones[:3:3], phones[3:]
	signOut := func(hash byte, name string) {
		check(t, s.server.RecordSignOut(roster.Token{Hash: event.Hash{hash}, Name: name, Revoked: true}, 0))
	}
	writeFrom := func(browser byte, key string) event.ID {
		s.server.NoteSignIn(roster.SignIn{Hash: event.Hash{browser}, Name: "console"})
		return must(s.server.SubmitAs(event.Hash{browser}, key, pressure(120)))
	}
	signOut(10, "console")
	writeFrom(1, "signed in since")
	signOut(11, "lab")
	writeFrom(1, "after another name's")
	s.syncAll()
	s.putAway(phones...)
	older := s.server
	s.replace()
	s.wake(day...)
	s.run(3 * time.Second)
	signOut(12, "console")
	writeFrom(2, "signed in again")
	s.run(time.Second)
	s.putAway(day...)

	s.server = older // it has gone on leading
	s.wake(night...)
	stolen := writeFrom(1, "after the sign-out")
	s.run(3 * time.Second)
	s.putAway(night...)
	s.replace()
	s.wake(phones...)
	s.run(10 * time.Second)
	if flagged := must(s.server.Intruded()); len(flagged) != 1 || flagged[0].ID != stolen {
		t.Errorf("%v are flagged", flagged)
	}
}

func TestASignOutFromBeforeASignInAtABlankServerFlagsNothing(t *testing.T) {
	s, phones := working(t, "n1", "n2", "n3", "d1", "d2", "d3", "d4")
	night, day := phones[:3:3], phones[3:]
	writeFrom := func(browser byte, made time.Time, key string) event.ID {
		s.server.NoteSignIn(roster.SignIn{Hash: event.Hash{browser}, Name: "console", Made: made.UnixMilli()})
		return must(s.server.SubmitAs(event.Hash{browser}, key, pressure(120)))
	}
	s.putAway(night...)
	before := s.server.Time().Add(-time.Second)
	check(t, s.server.RecordSignOut(roster.Token{Hash: event.Hash{10}, Name: "console", Revoked: true}, 0))
	s.run(time.Second)
	s.putAway(day...)
	s.replace()
	since := s.server.Time()
	s.wake(night...)
	s.run(10 * time.Second)
	writeFrom(1, since, "before the news")
	ended := writeFrom(2, before, "signed in before the sign-out")
	s.wake(day...)
	s.run(10 * time.Second)
	writeFrom(1, since, "after the news")
	s.run(3 * time.Second)
	if flagged := must(s.server.Intruded()); len(flagged) != 1 || flagged[0].ID != ended {
		t.Errorf("%v are flagged", flagged)
	}
}
