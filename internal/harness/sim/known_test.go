package sim_test

import (
	"os"
	"strings"
	"testing"

	"lifeboat/internal/harness/knownbug"
	"lifeboat/internal/harness/sim"
)

// Each of these stories is expected to fail, with the given words.
func TestStoriesOfKnownBugs(t *testing.T) {
	for id, words := range map[string]string{
		"N971":  "is not copied",
		"N974":  "reordered",
		"N1185": "reordered",
		"N1186": "should have all that its author wrote",
	} {
		t.Run(id, func(t *testing.T) {
			t.Parallel()
			story, err := os.ReadFile("testdata/known/" + id + ".txt")
			if err != nil {
				t.Fatal(err)
			}
			_, err = sim.Play(string(story), nil)
			for seed := uint64(1); err == nil && seed <= 1000; seed++ { // any change to the product changes what a seed does
				_, err = sim.Play(sim.WithSeed(string(story), seed), nil)
			}
			if err != nil && !strings.Contains(err.Error(), words) {
				t.Fatal(err)
			}
			knownbug.Expect(t, id, err == nil, "%v", err)
		})
	}
}
