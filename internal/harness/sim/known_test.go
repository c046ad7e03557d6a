package sim_test

import (
	"errors"
	"testing"

	"lifeboat/internal/harness/knownbug"
	"lifeboat/internal/harness/sim"
	"lifeboat/internal/harness/sim/check"
)

func TestBothDevicesOfAReinstatedPhoneAreAwaited(t *testing.T) {
	_, err := sim.Play(`
site seed=1205379 phones=11 wards=2 patients=8 page=8 custody=off sync=8s latency=2ms fsync=1ms work=10ms spellings=2 part=12000 native=all powered=
retention 10 budget=0 scope=touched max_age=0s
wait 19ms
phone_changes_side 10 side=1
operator_revokes 5
write 0 n=1
wait 3s
server_dies A disk=destroyed
server_changes_side B side=1
server_starts B disk=blank
wait 10s
operator_revokes_server A
partition_heals
wait 4.558s
write 2
wait 207ms
wait 26ms
phone_cloned 5 side=2
write 11
phone_power_cut 5
partition_heals
wait 10s
operator_dismisses_acts
`, nil)
	if err != nil && !errors.Is(err, check.ErrHidden) {
		t.Fatal(err)
	}
	knownbug.Expect(t, "N572", err == nil, "%v", err)
}
