package sim_test

import (
	"testing"

	"lifeboat/internal/harness/sim"
)

const (
	raidedSite = "site phones=39 wards=6 native=0-2 powered=0-2 sync=10s page=64\n"
	caringSite = "site phones=9 wards=2 native=0-2 powered=0-2 sync=5m page=64\nwrite all n=2\nwait 5s\n"
	outage     = "server_dies A disk=destroyed\nwait 30s\n"
)

func TestRaidsAndReturningServers(t *testing.T) {
	for name, c := range map[string]struct {
		story string
	}{
		"with a server, every phone gets the tail": {story: raidedSite + "write all\nwrites_spread 0-2 shifts=3-20/21-38"},
		"with a server, phones that are limited to their own charts": {
			story: raidedSite + "retention all scope=touched\nwait 20s\nwrite 3\nwait 3m\nwrites_spread 0-2",
		},
		"with no server, a ward is spared": {
			story: raidedSite + outage + "write all\nwrites_spread 0-2",
		},
		"with no server, the next shift is spared": {
			story: "site phones=39 wards=1 native=0-2 powered=0-2 sync=10s page=64\n" + outage +
				"phone_asleep 21-38 for=20s\nwrite 3-20\nwait 20s\nwrites_spread 0-2 shifts=3-20/21-38",
		},
		"with no server, a random third is spared": {
			story: "site phones=39 wards=1 native=0-2 powered=0-2 sync=10s page=64\n" + outage + "write all\nwrites_spread 0-2",
		},
		"hubs pass on care": {story: caringSite + outage + "care_goes_on all"},
		"a replacement passes on care": {
			story: caringSite + outage + "care_goes_on all for=3s\nserver_starts B disk=blank\ncare_goes_on all for=30s",
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if _, err := sim.Begin(c.story, nil); err != nil {
				t.Fatal(err)
			}
		})
	}
}
