package sim_test

import (
	"fmt"
	"strings"
	"testing"

	"lifeboat/internal/harness/sim"
)

// No sync has spread these writes, their keepers are lost, and their authors never find themselves without a server.
func TestAnAuthorThatMissedTheOutageStillReturnsItsSavedWrites(t *testing.T) {
	const phones = 9
	for name, story := range map[string]string{
		"if it slept": "phone_paused all for=20s\nserver_dies A disk=destroyed\nphone_lost %s\nwait 15s\nserver_starts B disk=blank\n",
		"if it woke after that server was revoked": "phone_paused all for=1m\nserver_dies A disk=destroyed\nphone_lost %s\nserver_starts B disk=blank\n" +
			"phone_joins\nwait 30s\noperator_revokes_server A\n",
		"if the replacement was quick": "server_dies A disk=destroyed\nphone_lost %s\nserver_starts B disk=blank\n",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			world, err := sim.Begin(fmt.Sprintf("site phones=%d wards=1 sync=10m\nwait 5s\nwrite all\nexpect all local=0 stamped=0 within=5s", phones), nil)
			if err != nil {
				t.Fatal(err)
			}
			var keepers []string
			for phone := range phones {
				if world.Continue(fmt.Sprintf("expect %d readable=0", phone)) != nil {
					keepers = append(keepers, fmt.Sprint(phone))
				}
			}
			if len(keepers) > phones-3 {
				t.Fatalf("too few authors are left without the keepers %v", keepers)
			}
			story = fmt.Sprintf(story+"expect B events=%d within=4m", strings.Join(keepers, ","), phones-len(keepers))
			if err := world.Continue(story); err != nil {
				t.Fatal(err)
			}
		})
	}
}
