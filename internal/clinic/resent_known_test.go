package clinic_test

import (
	"testing"

	"lifeboat/internal/harness/knownbug"
)

func TestACorrectedDoseThatFHIRSendsAgainStaysOutOrIsRaised(t *testing.T) {
	s, ids := sendAgain(t, "completed cefazolin 2g 1h 1")
	sent := string(s.Entries[len(s.Entries)-1].Body)
	s.Write(1, "P", "correction", `{"target":%q}`, ids[0])
	s.Write(0, "P", "drug_dose", "%s", sent)
	p := patient(t, s, "P")
	knownbug.Expect(t, "N1112", amountsGiven(p) == "" || len(p.Alerts) > 0, "%s counts again, with no alert", amountsGiven(p))
}

func TestAStopOutlastsTheCorrectionOfOneOfTwoEqualVersions(t *testing.T) {
	knownbug.Expect(t, "N1194", !dueAfter(t, `"rate":"5 mg/h"`, "send send give stop correct"), "the other version is plainly due")
}
