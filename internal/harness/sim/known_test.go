package sim_test

import (
	"errors"
	"os"
	"testing"

	"lifeboat/internal/harness/knownbug"
	"lifeboat/internal/harness/sim"
	"lifeboat/internal/harness/sim/check"
)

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
