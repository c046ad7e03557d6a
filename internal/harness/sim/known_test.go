package sim_test

import (
	"os"
	"regexp"
	"testing"

	"lifeboat/internal/harness/knownbug"
	"lifeboat/internal/harness/sim"
)

// Each of these stories is expected to fail, in the words of its own bug. Any other failure is a new one.
func TestStoriesOfKnownBugs(t *testing.T) {
	for id, failure := range map[string]string{
		"N971": `\(views_settle\): .* is not copied; holders that have it locked: [1-9]$`,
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
			if err != nil && !regexp.MustCompile(failure).MatchString(err.Error()) {
				t.Fatal(err)
			}
			knownbug.Expect(t, id, err == nil, "%v", err)
		})
	}
}
