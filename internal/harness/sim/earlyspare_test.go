package sim_test

import (
	"testing"

	"lifeboat/internal/harness/sim"
)

func TestASpareThatTookUpTheNewKitEarlyIsNotRevokedByTheChange(t *testing.T) {
	const story = `site phones=5
write all
expect all local=0 stamped=0 within=30s
phone_agrees 0-2 kit=new
wait 2s
kit_taken_up A kit=new
expect A state=whole within=60s
server_starts B disk=blank kit=new
expect B spare=true within=60s
wait 10s
kit_finished A kit=new
expect all kit=new within=10s
server_dies A disk=destroyed
write all
expect all local=0 within=120s
`
	if _, err := sim.Play(story, nil); err != nil {
		t.Fatal(err)
	}
}
