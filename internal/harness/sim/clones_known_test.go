package sim_test

import (
	"os"
	"strings"
	"testing"

	"lifeboat/internal/harness/knownbug"
	"lifeboat/internal/harness/sim"
)

func TestAClonesWriteKeepsItsPlaceThoughItsTwinsClockIsFast(t *testing.T) {
	story, err := os.ReadFile("testdata/known/N974-fast-twin.txt")
	if err != nil {
		t.Fatal(err)
	}
	if _, err = sim.Play(string(story), nil); err != nil && !strings.Contains(err.Error(), "reordered") {
		t.Fatal(err)
	}
	knownbug.Expect(t, "N974", err == nil, "%v", err)
}
