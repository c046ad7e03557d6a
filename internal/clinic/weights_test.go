package clinic_test

import (
	"testing"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/model/event"
)

func TestAThinnedChartHoldsADoseToTheSameWeight(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "P", "register", `{"admit":true,"ward":"A"}`)
	s.Write(1, "P", "vitals", `{"weight":25}`)
	s.Write(1, "P", "drug_dose", `{"drug":"morphine","dose":"5 mg"}`)
	for range 10 {
		s.Write(1, "P", "vitals", `{"weight":15}`)
	}
	var kept []event.Entry
	for i, keep := range (clinic.Care{}).Keep(clinictest.Entity("P"), s.Entries, 2) {
		if keep {
			kept = append(kept, s.Entries[i])
		}
	}
	phone := clinic.Site{Drugs: "morphine | 0.2 mg/kg", Read: func(event.Entity) ([]event.Entry, error) { return kept, nil }}
	if sum, err := phone.Summary("P"); err != nil || len(sum.Alerts) != 0 {
		t.Errorf("the alerts are %+v (%v)", sum.Alerts, err)
	}
}
