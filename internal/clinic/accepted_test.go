package clinic_test

import (
	"slices"
	"testing"

	"lifeboat/internal/clinic/clinictest"
)

// An accepted record is listed just before its author's next one, and so may be listed before one that it saw.
func TestARecordReplacesWhatItSawWhereverThatIsListed(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "P", "triage", `{"category":"red"}`)
	s.Write(2, "P", "triage", `{"category":"green"}`)
	slices.Reverse(s.Entries)
	p := patient(t, s, "P")
	equal(t, "triage", []any{p.Triage.Category, len(p.Alerts)}, []any{"green", 0})
}
