package sim_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lifeboat/internal/harness/sim"
)

// quickShare is how many of the drawn schedules every test run plays.
const quickShare = 150

func TestStories(t *testing.T) {
	files, err := filepath.Glob("testdata/*.txt")
	if err != nil || len(files) == 0 {
		t.Fatal("no stories", err)
	}
	ofMutants, _ := filepath.Glob("testdata/mutants/*.txt") // the product itself must pass these
	for _, file := range append(files, ofMutants...) {
		t.Run(strings.TrimSuffix(filepath.Base(file), ".txt"), func(t *testing.T) {
			t.Parallel()
			story, err := os.ReadFile(file)
			if err == nil {
				_, err = sim.Play(string(story), nil)
			}
			if err != nil {
				t.Fatal(err)
			}
		})
	}
}

func TestDrawnSchedules(t *testing.T) {
	for seed := uint64(1); seed <= quickShare; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if _, err := sim.Play(sim.Draw(seed), nil); err != nil {
				t.Fatalf("%v\nsee it with: go run ./internal/harness/sim/soak -shrink %d", err, seed)
			}
		})
	}
}

func TestDrawnSchedulesWithPictures(t *testing.T) {
	for seed := uint64(1); seed <= quickShare/5; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if _, err := sim.Play(sim.DrawWithPictures(seed), nil); err != nil {
				t.Fatalf("%v\nsee it with: go run ./internal/harness/sim/soak -pictures -shrink %d", err, seed)
			}
		})
	}
}

func TestASeedAlwaysPlaysTheSameWay(t *testing.T) {
	for seed := uint64(1); seed <= quickShare/6; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			first, _ := sim.Play(sim.Draw(seed), nil)
			second, _ := sim.Play(sim.Draw(seed), nil)
			if first.Digest() != second.Digest() {
				t.Fatal("two plays delivered different messages")
			}
		})
	}
}
