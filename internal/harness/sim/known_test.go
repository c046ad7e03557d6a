package sim_test

import (
	"errors"
	"os"
	"testing"

	"lifeboat/internal/harness/knownbug"
	"lifeboat/internal/harness/sim"
	"lifeboat/internal/harness/sim/check"
)

// The story misses its deadline with about one seed in 96, so any change of timing may hide that.
func TestAWholeSiteOnAnUnevenPathMeetsItsDeadlines(t *testing.T) {
	t.Parallel()
	story, err := os.ReadFile("testdata/known/whole-site-on-an-uneven-path.txt")
	if err == nil {
		_, err = sim.Play(string(story), nil)
	}
	if err != nil && !errors.Is(err, check.ErrWaited) {
		t.Fatal(err)
	}
	knownbug.Sometimes(t, "K29", err == nil, "%v", err)
}

func TestPhonesWithTooFewSharesOfAVoidPageEraseThemselvesAtTheClose(t *testing.T) {
	t.Parallel()
	story, err := os.ReadFile("testdata/known/closing-with-too-few-void-shares.txt")
	if err == nil {
		_, err = sim.Play(string(story), nil)
	}
	if err != nil && !errors.Is(err, check.ErrWaited) {
		t.Fatal(err)
	}
	knownbug.Sometimes(t, "N132", err == nil, "%v", err)
}
