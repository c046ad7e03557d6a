package daily_test

import (
	"testing"

	"lifeboat/internal/clinic/clinictest"
)

func TestAPlaceForTheDeadIsNoAdmission(t *testing.T) {
	for _, writes := range [][][2]string{
		{{"discharge", `{"outcome":"died"}`}, {"move", `{"ward":"Mortuary","bed":"2"}`}},
		{{"discharge", `{"outcome":"died"}`}, {"move", `{"ward":"Cold room","bed":"2"}`}},
		{{"move", `{"ward":"Morgue","bed":"2"}`}, {"discharge", `{"outcome":"died"}`}},
	} {
		story := func(withMove bool) map[string]string {
			s := clinictest.New()
			s.Write(1, "P", "register", `{"admit":true,"age":30}`)
			for _, w := range writes {
				if withMove || w[0] != "move" {
					s.Write(1, "P", w[0], "%s", w[1])
				}
			}
			return whoIsCounted(t, reportOf(s, "2026-03-01").Rows)
		}
		same(t, story(true), story(false))
	}
}
