package truth

import (
	"os"
	"testing"

	"lifeboat/internal/harness/knownbug"
)

func TestADrinkAfterAMisdatedDischargeIsInTheNewStaysBalance(t *testing.T) {
	story := decode[Story](must(os.ReadFile("testdata/known/a-drink-before-a-misdated-discharge.json")))
	findings := Play(t, []Story{story}, Options{}).Findings
	knownbug.Expect(t, "N1115", len(findings) == 0, "%v", findings)
}
