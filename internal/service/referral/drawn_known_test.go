package referral

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"lifeboat/internal/harness/knownbug"
)

// The judge fails the test that runs it, so this journey is played in another process.
func TestAnOrderThatIsContinuedTwiceBesideOtherCoursesOfItsDrugIsDueWhenItWas(t *testing.T) {
	out, err := exec.CommandContext(t.Context(), must(os.Executable()),
		"-test.run=TestDrawnJourneysCarryOrdersAndVitalSigns/6005326", "-journeys=1", "-first-journey=6005326").CombinedOutput()
	if err != nil && !strings.Contains(string(out), "course 9: got wanted true in") {
		t.Fatalf("%v: %s", err, out)
	}
	knownbug.Expect(t, "N1117", err == nil, "it is due at the sender, and 15 hours later at the receiver")
}
