package clinic_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/model/event"
)

// sendAgain writes FHIR doses under one id, a minute apart. Each is a status, a drug, an amount and how long ago it was
// given, with a dash for what is left out.
func sendAgain(t *testing.T, versions ...string) (s *clinictest.Story, ids []event.ID) {
	s = clinictest.New()
	s.Write(0, "P", "register", `{"admit":true}`)
	s.Write(0, "P", "drug_order", `{"drug":"cefazolin","dose":"2g","every_h":8}`)
	s.Now = s.Now.Add(12 * time.Hour)
	began := s.Now
	for _, version := range versions {
		words := strings.Fields(version)
		if ago, err := time.ParseDuration(words[3]); err == nil {
			words[3] = began.Add(-ago).Format(time.RFC3339)
		} else if words[3] == "today" {
			words[3] = began.Format(time.DateOnly)
		}
		body := `"resourceType":"MedicationAdministration","id":"a"`
		for i, name := range []string{"status", "drug", "dose", "effectiveDateTime"} {
			if words[i] != "-" {
				body += fmt.Sprintf(",%q:%q", name, words[i])
			}
		}
		s.Now = s.Now.Add(time.Minute)
		ids = append(ids, s.Write(0, "P", "drug_dose", "{%s}", body))
	}
	t.Log(versions)
	return s, ids
}

func amountsGiven(p *clinic.Patient) string {
	var amounts []string
	for _, d := range p.Doses {
		if d.Given {
			amounts = append(amounts, d.Dose)
		}
	}
	return strings.Join(amounts, " ")
}

func TestADoseThatFHIRSendsAgainCountsOnceAndOneThatMayBeAnotherIsRaised(t *testing.T) {
	for _, c := range []struct {
		versions []string
		given    string
		raised   bool
	}{
		{[]string{"in-progress cefazolin 2g -", "completed cefazolin 2g -"}, "2g", false},
		{[]string{"in-progress cefazolin 2g 1h", "completed cefazolin - 30m"}, "2g", false},
		{[]string{"completed cefazolin 2g 1h", "completed CEFAZOLIN 2g 1h", "completed cefazolin 1g 1h"}, "1g", false},
		{[]string{"completed cefazolin 2g 1h", "not-done cefazolin 2g 1h"}, "", false},
		{[]string{"in-progress cefazolin 2g 1h", "completed cefazolin 2g 1h", "entered-in-error - - -"}, "", false},
		{[]string{"completed cefazolin 2g 1h", "entered-in-error - - -", "completed cefazolin 2g 1h"}, "2g", false},
		// One id for several doses, or a correction of the time or the drug.
		{[]string{"completed cefazolin 2g 9h", "completed cefazolin 2g 1h"}, "2g 2g", true},
		{[]string{"in-progress cefazolin 2g 9h", "completed cefazolin 2g 1h"}, "2g 2g", true},
		{[]string{"completed cefazolin 2g -", "completed cefazolin 2g -"}, "2g 2g", true},
		{[]string{"completed cefazolin 2g today", "completed cefazolin 2g today"}, "2g 2g", true},
		{[]string{"completed cefazolin 2g 1h", "completed morphine 5mg 1h"}, "2g 5mg", true},
		{[]string{"in-progress cefazolin 2g 3h", "not-done cefazolin 2g 6m"}, "2g", true},
		{[]string{"completed cefazolin 2g 9h", "not-done cefazolin 2g 1h"}, "2g", true},
		{[]string{"completed cefazolin 2g 9h", "completed cefazolin 2g 1h", "entered-in-error - - -"}, "2g 2g", true},
	} {
		s, _ := sendAgain(t, c.versions...)
		p := patient(t, s, "P")
		equal(t, "what was given, and whether it is raised", []any{amountsGiven(p), len(p.Alerts) > 0}, []any{c.given, c.raised})
		exporting, _ := site(s).Within(s.Thin, clinic.Need{Kinds: clinic.AmendingKinds})
		amendments, err := exporting.Amendments(clinictest.Entity("P"))
		for _, r := range p.Timeline {
			equal(t, "an export strikes it", []any{amendments.Record(r.Entry).Struck, err}, []any{r.Struck, nil})
		}
	}
}

func TestStaffWhoCorrectedEitherVersionOfADoseStillHaveTheOther(t *testing.T) {
	for corrected := range 2 {
		s, ids := sendAgain(t, "in-progress cefazolin 2g 1h", "completed cefazolin 2g 1h")
		s.Write(1, "P", "correction", `{"target":%q}`, ids[corrected])
		equal(t, "what was given", amountsGiven(patient(t, s, "P")), "2g")
	}
}

func TestADoseThatFHIRWithdrawsAtAnotherTimeIsRaisedUntilItIsCorrected(t *testing.T) {
	s, ids := sendAgain(t, "completed cefazolin 2g 2h", "entered-in-error cefazolin 2g 1h")
	equal(t, "alerts", len(patient(t, s, "P").Alerts), 1)
	s.Write(1, "P", "correction", `{"target":%q}`, ids[0])
	p := patient(t, s, "P")
	equal(t, "the order and the alerts", []any{p.Orders[0].DueState, len(p.Alerts)}, []any{"yes", 0})
}
