package stays_test

import (
	"testing"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
)

func TestAnExportDoubtsOrdersOnlyWhileTheChartDoubtsTheDischarge(t *testing.T) {
	for story, want := range map[string]bool{
		"admit order apart move home":                true,
		"admit order apart move home days seen-move": true,
		"admit order apart move home seen-move":      false,
	} {
		s := tell(story)
		outcome, err := clinic.Site{Read: s.Read}.Outcome(clinictest.Entity("P"))
		if got := outcome.MayHaveLapsed[s.Entries[1].ID]; err != nil || got != want {
			t.Errorf("%q: that the order may have lapsed is %v: %v", story, got, err)
		}
	}
}
