package truth

import (
	"testing"

	"lifeboat/internal/harness/knownbug"
)

// Two groups are apart. One merges a mistyped wristband, and the other takes vital signs and discharges the patient.
// The second story gives the phone another chart to have open.
func TestAPatientWhoLeftDuringAMergeLeavesABoardWithNoServer(t *testing.T) {
	findings := Play(t, []Story{Draw(9718384), Draw(9718397)}, Options{}).Findings
	for _, finding := range findings {
		if finding.Kind() != appBoard+": rows on the board" {
			t.Fatal(finding)
		}
	}
	knownbug.Expect(t, "N4594", len(findings) == 0, "%v", findings)
}
