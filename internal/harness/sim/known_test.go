package sim_test

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"lifeboat/internal/harness/knownbug"
	"lifeboat/internal/harness/sim"
	"lifeboat/internal/harness/sim/check"
)

func TestAPhoneWithRecordsOfATermWithNoOpeningErasesItselfAtTheClose(t *testing.T) {
	t.Parallel()
	story, err := os.ReadFile("testdata/known/closing-with-records-of-a-term-with-no-opening.txt")
	for seed := 1; seed <= 40 && err == nil; seed++ { // the seed picks which piece of the roster rots
		_, err = sim.Play(strings.Replace(string(story), "seed=1", fmt.Sprint("seed=", seed), 1), nil)
	}
	if err != nil && !errors.Is(err, check.ErrWaited) {
		t.Fatal(err)
	}
	knownbug.Expect(t, "N280", err == nil, "%v", err)
}

func TestARetirementEndsThoughAVoidEntrysBodyIsLost(t *testing.T) {
	t.Parallel()
	story, err := os.ReadFile("testdata/known/leaver-with-a-void-index.txt")
	for seed := 86010662; seed < 86010672 && err == nil; seed++ { // the seed picks which phones get the body
		_, err = sim.Play(strings.Replace(string(story), "seed=86010662", fmt.Sprint("seed=", seed), 1), nil)
	}
	if err != nil && !errors.Is(err, check.ErrWaited) {
		t.Fatal(err)
	}
	knownbug.Expect(t, "N420", err == nil, "%v", err)
}

// These stories rest on exact timing, so one that passes does not show that its bug has gone.
func TestDrawnSchedulesThatStillWait(t *testing.T) {
	t.Parallel()
	for id, name := range map[string]string{
		"N426": "new-phone-refuses-a-seal", "N542": "exception-outlives-its-void-event",
		"N543": "closing-with-forged-symbols", "N544": "sync-that-does-not-finish",
	} {
		t.Run(id, func(t *testing.T) { playKnown(t, id, name, check.ErrWaited) })
	}
}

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
