package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/harness/knownbug"
)

func TestAnUpgradedPhoneThatHearsOfAPINFromAHubTakesIt(t *testing.T) {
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
	err := late.SignIn(s.now, "Amal", "1234")
	knownbug.Expect(t, "N1171", err == nil, "%v", err)
}
