package truth

import (
	"os"
	"testing"

	"lifeboat/internal/harness/knownbug"
)

func TestANewArrivalKeepsTheBedThatItsReturnWasGiven(t *testing.T) {
	story := decode[Story](must(os.ReadFile("testdata/known/a-new-arrival-drops-the-returns-bed.json")))
	findings := Play(t, []Story{story}, Options{}).Findings
	knownbug.Expect(t, "N765", len(findings) == 0, "%v", findings)
}
