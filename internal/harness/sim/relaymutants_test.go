package sim_test

import "testing"

// What each half of promise 13 is reported as.
const (
	careIsNotSeen      = "does not show a colleague's"
	careIsNotProtected = "is neither copied nor safe"
)

var relayMutants = []storyMutant{
	{"a server passes on no care", "relay-through-two-rebuilds", careIsNotSeen, []edit{{"core/relay/live/server.go", "len(it.topics) > 0 &&", "false &&"}}},
	{"a hub bridges nothing", "relay-bridges-a-phone-with-no-server", careIsNotSeen, []edit{{"core/relay/live/withserver.go", "v.hub && v.Helping()", "false"}}},
	{"a write that waits at the server is not copied", "relay-beside-a-slow-disk", careIsNotProtected, []edit{
		{"core/relay/mesh/stalled.go", "s.AtServer.Minus(", "s.AtServer.Minus(s.AtServer).Minus("},
	}},
}

func TestTurningOffARuleOfTheRelayIsCaught(t *testing.T) { catchByStories(t, relayMutants) }
