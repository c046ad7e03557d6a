package sim_test

import (
	"fmt"
	"strings"
	"testing"

	"lifeboat/internal/harness/sim"
)

// No sync has spread these writes, their keepers are lost, and their authors never find themselves without a server.
func TestAnAuthorThatMissedTheOutageStillReturnsItsSavedWrites(t *testing.T) {
	const (
		phones, rounds = 12, 5
		raid           = "server_dies A disk=destroyed\nphone_lost KEEPERS\n"
		replaced       = "server_starts B disk=blank\n"
	)
	for name, c := range map[string]struct {
		story, within string
		laterRounds   int
	}{
		"if it slept":                  {story: "phone_paused all for=20s\n" + raid + "wait 15s\n" + replaced, within: "20s"},
		"if the replacement was quick": {story: raid + replaced, within: "20s"},
		"if it is too busy to ping":    {story: raid + replaced, within: "100ms", laterRounds: 25},
		"if it woke after that server was revoked": {
			story: "phone_paused all for=1m\n" + raid + replaced + "phone_joins\nwait 30s\noperator_revokes_server A\n", within: "4m",
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			site := fmt.Sprintf("site phones=%d wards=1 sync=10m\nwait 5s\n", phones)
			world, err := sim.Begin(site+strings.Repeat("write all\nwait 200ms\n", rounds)+"expect all local=0 stamped=0 within=5s", nil)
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
			story := strings.ReplaceAll(c.story, "KEEPERS", strings.Join(keepers, ",")) + strings.Repeat("write all\nwait 1s\n", c.laterRounds)
			events := (phones - len(keepers)) * (rounds + c.laterRounds)
			if err := world.Continue(fmt.Sprintf("%sexpect B events=%d within=%s", story, events, c.within)); err != nil {
				t.Fatal(err)
			}
		})
	}
}
