package sim_test

import (
	"os"
	"testing"

	"lifeboat/internal/harness/sim"
)

// In these stories the seed picks what is damaged or who gets a copy, so one seed may miss the case.
func TestStoriesWithManySeeds(t *testing.T) {
	for name, seeds := range map[string]struct{ first, count uint64 }{
		"clone-arrives-after-its-original-is-wiped":      {21, 30},
		"closing-with-records-of-a-term-with-no-opening": {1, 40},
		"copies-are-recalled-by-the-only-hub":            {92000370, 10},
		"copies-of-two-crews-outlive-a-second-server":    {1, 40},
		"copies-released-in-an-outranked-term":           {1, 20},
		"copy-bears-out-a-void-entry":                    {1, 20},
		"first-stamp-is-borne-out-later":                 {1, 40},
		"live-saved-news-outlasts-a-slow-disk":           {41026050, 10},
		"live-seen-after-phones-roam":                    {1, 10},
		"keepers-that-fall-behind":                       {100, 2},
		"leaver-with-a-void-index":                       {86010662, 10},
		"pulled-past-a-missing-link":                     {21, 10},
		"safe-writes-stay-gone-after-a-power-cut":        {20, 20},
		"strict-phone-drops-its-spread-copies":           {1, 10},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			story, err := os.ReadFile("testdata/" + name + ".txt")
			if err != nil {
				t.Fatal(err)
			}
			for seed := seeds.first; seed < seeds.first+seeds.count; seed++ {
				if _, err := sim.Play(sim.WithSeed(string(story), seed), nil); err != nil {
					t.Fatalf("seed %d: %v", seed, err)
				}
			}
		})
	}
}
