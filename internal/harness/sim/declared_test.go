package sim_test

import (
	"testing"

	"lifeboat/internal/harness/sim"
)

// In this story a phone's link breaks while a replacement takes in its writes, and it comes back with an empty outbox.
func TestTheStatusCountsNoStampThatAPhoneHasGivenUp(t *testing.T) {
	t.Parallel()
	if _, err := sim.Play(sim.Draw(3528408), nil); err != nil {
		t.Fatal(err)
	}
}
