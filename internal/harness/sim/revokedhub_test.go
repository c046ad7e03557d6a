package sim_test

import (
	"testing"

	"lifeboat/internal/harness/sim"
)

// Phone 1 restarts, and so misses the revocation of phone 6. With this seed, that is the only hub that it dials.
const revokedHubStory = `site seed=3500073 phones=10 wards=3 patients=3 page=16 custody=on sync=1m latency=20ms fsync=10ms work=0s spellings=2 part=3000 page=32 native=all powered=0
retention 1 budget=0 scope=touched max_age=5s
operator_revokes 6
wait 130ms
server_dies A disk=unsynced_lost
views_settle
`

func TestAPhoneWhoseOnlyHubIsRevokedFindsTheOthers(t *testing.T) {
	if _, err := sim.Play(revokedHubStory, nil); err != nil {
		t.Fatal(err)
	}
}
