package server_test

import (
	"errors"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/roster"
)

func TestAnUpgradedPhoneThatHearsOfAPINFromAHubSaysThatItCannotCheckItYet(t *testing.T) {
	s := upgradedServer(t)
	hub, late := s.phones[0], s.phones[5]
	s.connect(s.phones[:5]...)
	s.run(3 * time.Second)
	check(t, s.server.ChangeCarers([]roster.Carer{must(roster.NewCarer("Amal", "1234", s.random))}))
	s.run(3 * time.Second)
	check(t, hub.SignIn(s.now, "Amal", "1234"))

	check(t, late.Roster().Merge(hub.Roster().Beyond(late.Roster().Vector()))) // all that a hub says of carers
	if !late.Roster().HasCarers() {
		t.Fatal("the phone has not heard of the carer")
	}
	if err := late.SignIn(s.now, "Amal", "1234"); !errors.Is(err, phone.ErrPINUnchecked) || late.User().SignedIn {
		t.Errorf("the right PIN gives %v, and the user is %+v", err, late.User())
	}

	s.connect(late)
	s.run(3 * time.Second)
	if err := late.SignIn(s.now, "Amal", "5678"); !errors.Is(err, phone.ErrWrongPIN) {
		t.Errorf("once it has met the server, a wrong PIN gives %v", err)
	}
	check(t, late.SignIn(s.now, "Amal", "1234"))
}
