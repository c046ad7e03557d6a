package daily_test

import (
	"testing"

	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/clinic/daily"
)

func TestAYearOfBirthGivesABandOnlyIfAllOfItDoes(t *testing.T) {
	for born, want := range map[string]string{"2025": daily.AgeBands[len(daily.AgeBands)-1], "2026": "Under 1", "2025-11": "Under 1", "2023": "1 to 4"} {
		s := clinictest.New()
		s.Write(1, "P", "register", `{"admit":true,"born":%q}`, born)
		for _, row := range reportOf(s, "2026-03-01").Rows {
			if row.Code == "C" && daily.AgeBands[row.Patients[0].Band] != want {
				t.Errorf("a birth in %s is counted as %s", born, daily.AgeBands[row.Patients[0].Band])
			}
		}
	}
}
