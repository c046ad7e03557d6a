package clinic_test

import (
	"testing"

	"lifeboat/internal/clinic/clinictest"
)

func TestWhatASplitBringsIsWeighedAgainstTheChartThatItJoins(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "P", "register", `{"name":"Ada"}`)
	s.Write(1, "Q", "register", `{"name":"Bo","blood_group":"O-"}`)
	allergy := s.Write(1, "P", "allergy", `{"substance":"penicillin"}`)
	dose := s.Write(1, "P", "drug_dose", `{"drug":"morphine"}`)
	s.Write(2, "Q", "drug_order", `{"drug":"amoxicillin","every_h":8}`)
	s.Write(2, "Q", "drug_dose", `{"drug":"morphine"}`)
	group := s.Write(1, "P", "register", `{"blood_group":"A+"}`)
	splitOff(s, "P Q", allergy, dose, group)
	equal(t, "once moved", inDoubt(t, s, "Q"), []any{[]string{"penicillin"}, "", []string{"group", "dose", "allergy"}})
	s.Write(2, "Q", "register", `{"blood_group":"O-"}`)
	equal(t, "once someone has seen both", patient(t, s, "Q").BloodGroup, "O-")
}

func TestUndoingAMergeLosesNoStop(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "P", "register", `{"name":"Omar"}`)
	s.Write(1, "U", "register", `{"name":"Omar"}`)
	order := s.Write(1, "U", "drug_order", `{"drug":"heparin","every_h":8}`)
	other := s.Write(1, "U", "drug_order", `{"drug":"cefazolin","every_h":8}`)
	merge := s.Write(1, "U P", "merge", `{"into":"P"}`)
	s.Write(1, "P", "drug_order", `{"stop":%q}`, order)
	slip := s.Write(1, "P", "drug_order", `{"stop":%q}`, other)
	s.Write(1, "P", "correction", `{"target":%q}`, slip)
	s.Write(1, "U P", "correction", `{"target":%q}`, merge)
	orders := patient(t, s, "U").Orders
	equal(t, "stopped", []bool{orders[0].Stopped, orders[1].Stopped}, []bool{true, false})
	equal(t, "doubts", inDoubt(t, s, "U"), []any{[]string(nil), "", []string{"unsorted"}})
	splitOff(s, "U P")
	equal(t, "once sorted", openKinds(patient(t, s, "U").Alerts), nil)
}

func TestAMergeDoesNotDischargeAWristbandThatWasNeverRegistered(t *testing.T) {
	for _, bySplit := range []bool{false, true} {
		s := clinictest.New()
		s.Write(1, "P", "register", `{"name":"Omar","admit":true}`)
		s.Write(1, "P", "drug_order", `{"drug":"morphine","every_h":4}`)
		s.Write(1, "P", "discharge", `{"outcome":"home"}`)
		on := map[bool]string{false: "T", true: "X"}[bySplit]
		triage := s.Write(2, on, "triage", `{"category":"red"}`)
		order := s.Write(2, on, "drug_order", `{"drug":"cefazolin","every_h":8}`)
		if bySplit {
			splitOff(s, "X T", triage, order)
		}
		s.Write(2, "T P", "merge", `{"into":"P"}`)
		p := patient(t, s, "P")
		equal(t, "on the board", []any{p.InCare(), p.Place.Ward, p.Triage.Category, len(p.Due)}, []any{true, map[bool]string{false: "w2", true: "w3"}[bySplit], "red", 1})
		equal(t, "the last stay's order", p.Orders[0].Lapsed, true)
		s.Write(2, "P", "discharge", `{"outcome":"home"}`)
		equal(t, "in care once discharged", patient(t, s, "P").InCare(), false)
	}
}

func TestADischargeFromASharedWristbandMustBeLookedAtAgain(t *testing.T) {
	for _, outcome := range []string{"home", "died"} {
		s, _ := manAndGirl()
		s.Write(2, "P", "drug_order", `{"drug":"cefazolin","every_h":8}`)
		acknowledge := func() { s.Write(1, "P", "acknowledge", `{"alert":%q}`, patient(t, s, "P").Alerts[0].ID) }
		acknowledge()
		s.Write(1, "P", "discharge", `{"outcome":%q}`, outcome)
		p := patient(t, s, "P")
		equal(t, outcome, []any{p.InCare(), len(p.Due), openKinds(p.Alerts)}, []any{true, 1, []string{"identity"}})
		acknowledge()
		equal(t, "in care once somebody has looked", patient(t, s, "P").InCare(), false)
	}
}

func TestAnArrivalReplacesNoBloodGroup(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "P", "register", `{"name":"Omar","blood_group":"O-","admit":true}`)
	s.Write(2, "P", "register", `{"name":"Lina","blood_group":"A+","admit":true}`)
	s.Write(1, "P", "register", `{"name":"Omar"}`)
	equal(t, "once it is one person", inDoubt(t, s, "P"), []any{[]string(nil), "", []string{"group"}})
	s.Write(1, "P", "register", `{"blood_group":"O-"}`)
	equal(t, "once it is given under Details", inDoubt(t, s, "P"), []any{[]string(nil), "O-", []string(nil)})
}
