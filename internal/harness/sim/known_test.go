package sim_test

import (
	"errors"
	"os"
	"testing"

	"lifeboat/internal/harness/knownbug"
	"lifeboat/internal/harness/sim"
	"lifeboat/internal/harness/sim/check"
)

func TestAChartIsNotCaughtUpWhileACopysWriteIsOnItsWay(t *testing.T) {
	t.Parallel()
	playKnown(t, "N540", "copy-passes-for-a-restart", check.ErrHidden)
}

func TestAKeepAllPhoneIsRefilledAfterDamage(t *testing.T) {
	t.Parallel()
	playKnown(t, "N541", "keep-all-phone-with-damage", check.ErrLost)
}

// playKnown plays a story that may break one promise, and no other.
func playKnown(t *testing.T, id, name string, broken error) {
	t.Helper()
	story, err := os.ReadFile("testdata/known/" + name + ".txt")
	if err == nil {
		_, err = sim.Play(string(story), nil)
	}
	if err != nil && !errors.Is(err, broken) {
		t.Fatal(err)
	}
	knownbug.Sometimes(t, id, err == nil, "%v", err)
}
