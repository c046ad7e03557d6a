package clinic_test

import (
	"testing"

	"lifeboat/internal/clinic/clinictest"
)

func TestAMoveThatIsOnlyNamedLeavesLaterCareToSort(t *testing.T) {
	for name, story := range map[string]func(*clinictest.Story){
		"it began the stay": func(s *clinictest.Story) {
			s.Write(1, "P", "discharge", `{"outcome":"home"}`)
			s.Write(2, "P", "move", `{"ward":"1"}`)
			s.Write(2, "P", "triage", `{"category":"yellow"}`)
			s.Write(2, "P", "drug_order", `{"drug":"aspirin","every_h":8}`)
		},
		"it disputed the discharge": func(s *clinictest.Story) {
			s.Offline(2)
			s.Write(1, "P", "discharge", `{"outcome":"home"}`)
			s.Write(2, "P", "move", `{"ward":"1"}`)
		},
	} {
		s := admitted()
		story(s)
		s.Now = s.Now.Add(day)
		s.Write(3, "P", "move", `{"bed":"2"}`)
		whole := patient(t, s, "P")
		s.Entries[6].Body = nil
		p := patient(t, s, "P")
		equal(t, name, []any{p.InCare(), len(p.ToSort), p.Missing}, []any{true, 1, 1})
		equal(t, name+": orders on the board", len(p.DueUnknown), len(whole.Due)+len(whole.DueUnknown))
	}
}
