package sim_test

import (
	"fmt"
	"testing"

	"lifeboat/internal/harness/sim"
)

// Everything loses power while writes are being stamped. Every write is still on its phone, so no gap may remain.
func TestASiteWidePowerCutLeavesNoGap(t *testing.T) {
	const story = `site seed=%d phones=6 page=16 sync=8s work=50ms fsync=20ms
		wait 5s
		write all n=10
		wait 9s
		write all n=30
		wait %dms
		write all n=3
		wait 30ms
		server_dies A disk=unsynced_lost
		phone_power_cut all
		server_starts A disk=%s
		expect A state=whole within=20s`
	for _, disk := range []string{"own", "blank"} {
		for seed := 1; seed <= 60; seed++ {
			t.Run(fmt.Sprint(disk, seed), func(t *testing.T) {
				t.Parallel()
				if _, err := sim.Begin(fmt.Sprintf(story, seed, 23*seed, disk), nil); err != nil {
					t.Fatal(err)
				}
			})
		}
	}
}
