package clinic_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
)

// sendAgain writes FHIR doses under one id, a minute apart. Each is a status, a drug, an amount and how long ago it was
// given, with a dash for what is left out. A fifth word is its versionId, or how long ago it was last updated.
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
		for _, mark := range words[4:] {
			if ago, err := time.ParseDuration(mark); err == nil {
				body += fmt.Sprintf(`,"meta":{"versionId":"x","lastUpdated":%q}`, began.Add(-ago).Format(time.RFC3339))
			} else {
				body += fmt.Sprintf(`,"meta":{"versionId":%q}`, mark)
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
		// An older version comes late.
		{[]string{"completed cefazolin 2g 1h 2", "not-done cefazolin 2g 1h 1"}, "2g", false},
		{[]string{"completed cefazolin 2g 1h 10", "completed cefazolin 20g 1h 9"}, "2g", false},
		{[]string{"completed cefazolin 2g 1h 5m", "in-progress cefazolin 1g 1h 50m"}, "2g", false},
		{[]string{"completed cefazolin - - 2", "in-progress cefazolin 2g 1h 1"}, "2g", false},
		{[]string{"completed cefazolin 2g - 2", "in-progress cefazolin 2g - 1"}, "2g", false},
		{[]string{"entered-in-error - - - 3", "in-progress cefazolin 2g 1h 1", "completed cefazolin 2g 30m 2"}, "", false},
		{[]string{"not-done cefazolin 2g 2h 2", "completed cefazolin 2g 1h 1"}, "2g", true},
		{[]string{"in-progress cefazolin 1g 3h 1", "completed cefazolin - 170m 2", "in-progress cefazolin 2g 1h 1", "completed cefazolin - - 2"}, "1g 2g", true},
		{[]string{"in-progress cefazolin 1g - 1", "completed cefazolin 1g - 2", "in-progress cefazolin 2g - 1"}, "1g 2g", true},
		{[]string{"completed cefazolin 1g 9h 1", "entered-in-error - - - 2", "completed cefazolin 2g 1h 1"}, "2g", true},
		// A number comes twice: in a retry, or because the dose was entered afresh.
		{[]string{"completed cefazolin 2g 1h 1", "entered-in-error cefazolin 2g 1h 2", "completed cefazolin 2g 1h 1"}, "", false},
		{[]string{"completed cefazolin 20g 1h 1", "entered-in-error cefazolin 20g 1h 2", "completed cefazolin 2g 1h 1"}, "2g", false},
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

func TestStaffWhoWereShownBothVersionsOfADoseAndCorrectedEitherStillHaveTheOther(t *testing.T) {
	for corrected := range 2 {
		s, ids := sendAgain(t, "in-progress cefazolin 2g 1h", "completed cefazolin 2g 1h")
		s.Write(1, "P", "correction", `{"target":%q}`, ids[corrected])
		s.Entries[len(s.Entries)-1].Fields = "" // as 0.7.0 wrote it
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

func TestCorrectingADoseThatWasSentAgainWithdrawsEveryVersion(t *testing.T) {
	for standing, versions := range [][]string{
		{"completed cefazolin 2g 1h 2", "completed cefazolin 20g 1h 1"},
		{"completed cefazolin 20g 1h", "completed cefazolin 2g 1h"},
		{"in-progress cefazolin 20g 1h", "in-progress cefazolin 2g 1h", "completed cefazolin - -"},
	} {
		s, ids := sendAgain(t, versions...)
		correction := s.Write(1, "P", "Correction", `{"target":%q}`, ids[standing])
		p := patient(t, s, "P")
		equal(t, "what was given, the order and the alerts", []any{amountsGiven(p), p.Orders[0].DueState, len(p.Alerts)}, []any{"", "yes", 0})
		s.Write(1, "P", "correction", `{"target":%q}`, correction)
		equal(t, "once that is undone", amountsGiven(patient(t, s, "P")), "2g")
	}
}

func TestCorrectingFHIRsWithdrawalRestoresTheDose(t *testing.T) {
	for _, withdrawal := range []string{"entered-in-error - - -", "not-done cefazolin 2g 1h", "stopped cefazolin - 1h"} {
		s, ids := sendAgain(t, "completed cefazolin 2g 1h", withdrawal)
		s.Write(1, "P", "correction", `{"target":%q}`, ids[1])
		equal(t, "what was given", amountsGiven(patient(t, s, "P")), "2g")
	}
}

func TestASplitTakesEveryVersionOfADose(t *testing.T) {
	s, ids := sendAgain(t, "in-progress cefazolin 2g 1h", "completed cefazolin - -")
	expect := func(when, p, q string) {
		t.Helper()
		equal(t, when, []string{"P", amountsGiven(patient(t, s, "P")), "Q", amountsGiven(patient(t, s, "Q"))}, []string{"P", p, "Q", q})
	}
	sent := string(s.Entries[2].Body)
	split := s.Write(1, "P Q", "split", `{"into":"Q","records":[%q]}`, ids[1])
	expect("after the split", "", "2g")
	undoing := s.Write(1, "P Q", "correction", `{"target":%q}`, split)
	expect("once it is undone", "2g", "")
	s.Write(1, "P Q", "correction", `{"target":%q}`, undoing)
	amended := s.Write(0, "P", "drug_dose", "%s", strings.Replace(sent, "2g", "3g", 1))
	expect("with a later version on the first chart", "", "3g")
	back := s.Write(1, "Q P", "split", `{"into":"P","records":[%q]}`, amended)
	expect("once it is split back", "3g", "")
	s.Write(1, "P Q", "correction", `{"target":%q}`, back)
	s.Write(0, "P", "drug_dose", "%s", strings.Replace(sent, "in-progress", "entered-in-error", 1))
	expect("once its system takes it off the first chart too", "", "3g")
}

func TestASplitLeavesAnotherPatientsDoseUnderTheSameID(t *testing.T) {
	s, ids := sendAgain(t, "completed cefazolin 2g 1h")
	s.Write(0, "R", "drug_dose", "%s", s.Entries[2].Body)
	s.Write(1, "P R", "split", `{"into":"R","records":[%q]}`, s.Write(1, "P", "note", `{}`))
	s.Write(1, "P Q", "split", `{"into":"Q","records":[%q]}`, ids[0])
	equal(t, "what the third was given", amountsGiven(patient(t, s, "R")), "2g")
}

func TestAnInfusionsStartThatComesAfterItsEndDoesNotStartItAgain(t *testing.T) {
	for _, when := range []string{"", `,"effectivePeriod":{"start":"2026-03-01T02:02:00Z"}`} {
		s := clinictest.New()
		s.Write(0, "P", "register", `{"admit":true}`)
		order := s.Write(0, "P", "drug_order", `{"drug":"noradrenaline","rate":"5 ml/h"}`)
		for i, status := range []string{"completed", "in-progress"} {
			s.Write(0, "P", "drug_dose", `{"resourceType":"MedicationAdministration","id":"a","order":%q,"status":%q,"meta":{"versionId":"%d"}%s}`, order, status, 2-i, when)
		}
		equal(t, "since when it runs", patient(t, s, "P").Orders[0].RunningSince, 0)
	}
}

func TestCorrectingOneStepOfAnInfusionLeavesItsStart(t *testing.T) {
	for _, status := range []string{"stopped", "on-hold", "completed", "in-progress"} {
		for _, names := range []string{`"order":%q`, `"request":{"reference":"MedicationRequest/%s"}`, `"drug":"Morphine","rate":"5 mg/h","note":%q`} {
			s := clinictest.New()
			s.Write(0, "P", "register", `{"admit":true}`)
			order := s.Write(0, "P", "drug_order", `{"drug":"morphine","rate":"5 mg/h"}`)
			step := `{"resourceType":"MedicationAdministration","id":"a","effectiveDateTime":"2026-03-01T02:02:00Z","status":%q,` + names + "}"
			s.Write(0, "P", "drug_dose", step, "in-progress", order)
			s.Write(1, "P", "correction", `{"target":%q}`, s.Write(0, "P", "drug_dose", step, status, order))
			equal(t, status+" "+names, patient(t, s, "P").Orders[0].RunningRate, "5 mg/h")
		}
	}
}

func TestCorrectingAVersionThatNamesNoOrderLeavesAnInfusionButNotABolusBesideIt(t *testing.T) {
	const version = `{"resourceType":"MedicationAdministration","id":"a","drug":"morphine","effectiveDateTime":"2026-03-01T02:02:00Z","status":%s}`
	for _, c := range []struct {
		first, last string
		filed       bool
		left        int
	}{
		{`"in-progress","rate":"5 mg/h"`, `"completed"`, false, 1},
		{`"in-progress"`, `"completed","dose":"50 mg"`, false, 1},
		{`"completed","rate":"5 mg/h"`, `"completed","dose":"50 mg"`, false, 1},
		{`"completed","dose":"5 mg/h"`, `"completed","dose":"50 mg/h"`, false, 1},
		{`"completed","dose":"50 mg"`, `"completed","dose":"5 mg"`, true, 1},
		{`"completed","dose":"50 mg"`, `"completed","dose":"5 mg"`, false, 0},
	} {
		for _, stop := range []bool{false, true} {
			s := clinictest.New()
			s.Write(0, "P", "register", `{"admit":true}`)
			order := s.Write(0, "P", "drug_order", `{"drug":"morphine","rate":"5 mg/h"}`)
			if first := s.Write(0, "P", "drug_dose", version, c.first); c.filed {
				s.Write(1, "P", record.KindFiling, `{"records":[%q],"order":%q}`, first, order)
			}
			s.Write(1, "P", "correction", `{"target":%q}`, s.Write(0, "P", "drug_dose", version, c.last))
			if stop {
				s.Write(1, "P", "drug_order", `{"stop":%q}`, s.Write(1, "P", "drug_order", `{"drug":"paracetamol"}`))
			}
			equal(t, fmt.Sprint("the doses of ", c, stop), len(patient(t, s, "P").Doses), c.left)
		}
	}
}

func TestADoseThatStaffCorrectedStaysOutWhenItIsSentAgainAndIsAskedAbout(t *testing.T) {
	for corrector, want := range map[event.PhoneID][]any{1: {"", 1, "unknown"}, 0: {"2g", 0, "yes"}} { // its own system means it
		s, ids := sendAgain(t, "completed cefazolin 2g 1h 1")
		sent := string(s.Entries[len(s.Entries)-1].Body)
		s.Write(corrector, "P", "correction", `{"target":%q}`, ids[0])
		for range 2 {
			s.Write(0, "P", "drug_dose", "%s", sent)
		}
		p := patient(t, s, "P")
		equal(t, "what was given, the alerts and the order", []any{amountsGiven(p), len(p.Alerts), p.Orders[0].DueState}, want)
		for _, alert := range p.Alerts {
			s.Write(1, "P", "acknowledge", `{"alert":%q}`, alert.ID)
		}
		s.Write(0, "P", "drug_dose", "%s", sent)
		equal(t, "the order, once staff have looked", patient(t, s, "P").Orders[0].DueState, "yes")
	}
}
