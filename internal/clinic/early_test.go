package clinic_test

import (
	"testing"
	"time"

	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/clinic/record"
)

func TestNothingIsDueOnTheStrengthOfDosesThatMayBeMissing(t *testing.T) {
	s := clinictest.New()
	s.Write(0, "P", "drug_order", `{"drug":"morphine","every_h":8}`)
	s.Write(0, "P", "drug_order", `{"drug":"cefazolin","every_h":8}`)
	s.Write(0, "P", "drug_dose", `{"drug":"morphine"}`)
	s.Write(0, "P", "drug_dose", `{"drug":"cefazolin"}`)
	s.Write(0, "P", "drug_order", `{"drug":"gentamicin","every_h":24}`) // whose first dose may have come just before
	s.Now = s.Now.Add(8 * time.Hour)
	s.Write(0, "P", "drug_order", `{"drug":"ketamine","every_h":8}`)
	p := patient(t, s, "P")
	p.Doubt(record.Doubt{Since: p.Orders[1].LastDose})
	var due []string
	for _, d := range p.Due {
		due = append(due, d.Drug)
	}
	equal(t, "what is due", due, []string{"cefazolin", "ketamine"})
	equal(t, "a course that began within its interval", p.Orders[2].DosesUnknown, true)
	if old := p.Orders[0]; !old.DosesUnknown || old.LastDose != 0 || old.DueAt != 0 || p.Orders[1].DosesUnknown || p.Orders[3].Due != 1 {
		t.Errorf("the orders are %+v", p.Orders)
	}
}

func TestEachLaterDoseMayHaveStrayedOnceOneHas(t *testing.T) {
	s := clinictest.New()
	s.Write(0, "P", "drug_order", `{"drug":"morphine"}`)
	s.Write(0, "P", "drug_dose", "")
	s.Now = s.Now.Add(6 * time.Hour)
	for range 3 {
		s.Write(0, "P", "drug_order", `{"drug":"morphine"}`)
		s.Write(0, "P", "drug_dose", `{"drug":"morphine"}`)
		s.Now = s.Now.Add(time.Hour)
	}
	p := patient(t, s, "P")
	if p.Doubt(record.Doubt{Since: s.Now.Add(-4 * time.Hour).UnixMilli()}); len(p.Due) > 0 {
		t.Errorf("%v is due", p.Due)
	}
}

func TestADoseThatNamesNoOrderIsNotLeftToAnOldOrderWhoseOwnDoseIsMissing(t *testing.T) {
	for named, due := range map[bool]int{false: 0, true: 1} {
		s := clinictest.New()
		old := s.Write(0, "P", "drug_order", `{"drug":"morphine","dose":"10 mg"}`)
		s.Write(0, "P", "drug_dose", "")
		s.Now = s.Now.Add(6 * time.Hour)
		s.Write(0, "P", "drug_order", `{"drug":"morphine","dose":"10 mg"}`)
		if named {
			s.Write(0, "P", "drug_dose", `{"drug":"morphine","dose":"10 mg","order":"%s"}`, old)
		} else {
			s.Write(0, "P", "drug_dose", `{"drug":"morphine","dose":"10 mg"}`)
		}
		p := patient(t, s, "P")
		p.Timeline = nil // as the API has it
		p.Doubt(record.Doubt{Since: s.Now.Add(-4 * time.Hour).UnixMilli()})
		if len(p.Due) != due || p.Orders[1].DosesUnknown == named {
			t.Errorf("with the old order named %v, %v is due, of %+v", named, p.Due, p.Orders)
		}
	}
}
