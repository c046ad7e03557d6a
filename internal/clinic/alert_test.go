package clinic_test

import (
	"testing"
	"time"

	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/english"
)

func TestAlerts(t *testing.T) {
	const dose = `{"drug":"morphine","order":"o","due":1}`
	for name, c := range map[string]struct {
		tell func(s *clinictest.Story)
		want []string
	}{
		"an offline triage does not override a newer one": {func(s *clinictest.Story) {
			s.Offline(2)
			s.Write(1, "P", "triage", `{"category":"red"}`)
			s.Write(2, "P", "triage", `{"category":"green"}`)
		}, []string{"Triages disagree: red by phone 1 at 02:00 on 1 Mar; green by phone 2 at 02:01 on 1 Mar."}},
		"concurrent triages that agree": {func(s *clinictest.Story) {
			s.Offline(2)
			s.Write(1, "P", "triage", `{"category":"red"}`)
			s.Write(2, "P", "triage", `{"category":"red"}`)
		}, nil},
		"one phone's later writes, across restarts": {func(s *clinictest.Story) {
			s.Offline(1)
			s.Write(1, "P", "triage", `{"category":"red"}`)
			s.Write(1, "P", "triage", `{"category":"green"}`)
			s.Write(1, "P", "drug_dose", dose)
			s.Write(1, "P", "drug_dose", dose)
		}, nil},
		"a triage that saw both settles it": {func(s *clinictest.Story) {
			s.Offline(2)
			s.Write(1, "P", "triage", `{"category":"red"}`)
			s.Write(2, "P", "triage", `{"category":"green"}`)
			s.Write(3, "P", "triage", `{"category":"yellow"}`)
		}, nil},
		"triages of two charts that are then merged": {func(s *clinictest.Story) {
			s.Write(1, "Q", "triage", `{"category":"red"}`)
			s.Write(2, "P", "triage", `{"category":"green"}`)
			s.Write(3, "Q P", "merge", `{"into":"P"}`)
		}, []string{"Triages disagree: red by phone 1 at 02:00 on 1 Mar; green by phone 2 at 02:01 on 1 Mar."}},
		"a triage after the merge settles it": {func(s *clinictest.Story) {
			s.Write(1, "Q", "triage", `{"category":"red"}`)
			s.Write(3, "Q P", "merge", `{"into":"P"}`)
			s.Write(2, "P", "triage", `{"category":"green"}`)
		}, nil},
		"one due dose by two nurses": {func(s *clinictest.Story) {
			s.Offline(2)
			s.Write(1, "P", "drug_dose", dose)
			s.Write(2, "P", "drug_dose", `{"drug":"morphine","order":"o","due":"1","by":"Nurse Li"}`)
		}, []string{"One dose was given twice: morphine by phone 1 at 02:00 on 1 Mar; morphine by Nurse Li at 02:01 on 1 Mar."}},
		"a knowing top-up, and a withheld dose": {func(s *clinictest.Story) {
			s.Offline(3)
			s.Write(1, "P", "drug_dose", dose)
			s.Write(2, "P", "drug_dose", dose)
			s.Write(3, "P", "drug_dose", `{"order":"o","due":1,"given":false}`)
		}, nil},
		"one unit in two patients": {func(s *clinictest.Story) {
			s.Write(1, "P G1", "transfusion", `{}`)
			s.Write(2, "G1 Q", "transfusion", `{}`)
			s.Write(1, "G1", "blood_receive", `{}`)
		}, []string{"Unit G1 is recorded as given to more than one patient: P by phone 1 at 02:00 on 1 Mar; Q by phone 2 at 02:01 on 1 Mar."}},
		"a discharge that did not know of a move": {func(s *clinictest.Story) {
			s.Offline(2)
			s.Write(1, "P", "move", `{"ward":"theatre"}`)
			s.Write(2, "P", "discharge", `{"outcome":"home"}`)
		}, []string{"Records disagree on where this patient is: moved to ward theatre by phone 1 at 02:00 on 1 Mar; discharged (home) by phone 2 at 02:01 on 1 Mar."}},
		"a dose from a long outage": {func(s *clinictest.Story) {
			s.Write(1, "P", "drug_dose", `{"drug":"morphine"}`)
			s.Entries[0].Stamped += int64(20 * time.Minute / time.Second)
		}, []string{"Arrived late: Given: morphine by phone 1 at 02:00 on 1 Mar."}},
		"an allergy in a dead server's tail": {func(s *clinictest.Story) {
			s.Write(1, "P", "allergy", `{"substance":"latex"}`)
			s.Offline(2)
			s.Write(1, "P", "allergy", `{"substance":"penicillin"}`)
			s.NewTerm()
			s.Write(2, "P", "drug_order", `{"drug":"amoxicillin"}`)
		}, []string{
			"Arrived late: Allergy: penicillin by phone 1 at 02:01 on 1 Mar.",
			"An open order matches an allergy. Stop it, or record a decision: Allergy: penicillin by phone 1 at 02:01 on 1 Mar; Ordered: amoxicillin by phone 2 at 02:02 on 1 Mar.",
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := clinictest.New()
			c.tell(s)
			var got []string
			for _, a := range patient(t, s, "P").Alerts {
				got = append(got, english.Of(a.Text))
			}
			equal(t, "alerts", got, c.want)
		})
	}
}

func TestADisputeErrsTowardsCareUntilSettled(t *testing.T) {
	s := clinictest.New()
	s.Offline(2)
	s.Write(1, "P", "triage", `{"category":"red"}`)
	s.Write(2, "P", "triage", `{"category":"black"}`)
	s.Write(1, "P", "move", `{"ward":"theatre"}`)
	s.Write(2, "P", "discharge", `{}`)
	s.Write(1, "P", "acknowledge", `{"alert":%q}`, patient(t, s, "P").Alerts[0].ID)
	p := patient(t, s, "P")
	equal(t, "triage", p.Triage, stays.Triage{Category: "red", Time: s.Entries[0].Time, Disputed: true})
	equal(t, "discharged", p.Discharged, "")
	equal(t, "acknowledged", []bool{p.Alerts[0].Acknowledged, p.Alerts[1].Acknowledged}, []bool{true, false})
}

func TestLacks(t *testing.T) {
	for _, c := range []struct {
		missing []string
		doubt   record.Doubt
		want    string
	}{
		{nil, record.Doubt{}, "Nothing is missing from this chart."},
		{nil, record.Doubt{Unheard: -1}, "Some phones have not been heard from, and may hold more."},
		{nil, record.Doubt{Unheard: 2}, "2 phones have not been heard from, and may hold more."},
		{nil, record.Doubt{Offline: true, AsOf: 178 * 60_000}, "No server: this chart is as of 02:58 on 1 Jan, and may lack anything written since."},
		{[]string{"drug_dose"}, record.Doubt{}, "Allergies complete. One dose by phone 41 at 02:00 on 1 Mar is missing."},
		{
			[]string{"vitals", "allergy", "vitals", "x"},
			record.Doubt{},
			"Allergies may be incomplete. 1 allergy, 2 sets of vitals and 1 record are missing, the latest from 02:03 on 1 Mar.",
		},
		{
			[]string{"note"},
			record.Doubt{Gaps: true},
			"Allergies may be incomplete. One note by phone 41 at 02:00 on 1 Mar is missing. Some records have not been found, and they may belong to this chart.",
		},
	} {
		s := clinictest.New()
		for _, kind := range c.missing {
			s.Write(41, "P", kind, "")
		}
		equal(t, "sentence", english.Of(site(s).Lacks(patient(t, s, "P").Timeline, c.doubt)), c.want)
	}
}

func TestADisputedBloodGroupIsUnknownUntilSettled(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "P", "register", `{"blood_group":"O+"}`)
	s.Offline(2)
	s.Offline(3)
	s.Write(1, "P", "register", `{"blood_group":"a pos"}`)
	for _, step := range []struct {
		phone       event.PhoneID
		body, group string
		alerts      int
	}{
		{2, `{"age":40}`, "a pos", 0},
		{2, `{"blood_group":"A+"}`, "A+", 0},
		{3, `{"blood_group":"O+"}`, "", 1},
		{4, `{"blood_group":"A+"}`, "A+", 0},
	} {
		s.Write(step.phone, "P", "register", "%s", step.body)
		p := patient(t, s, "P")
		equal(t, "after "+step.body, []any{p.BloodGroup, len(p.Alerts)}, []any{step.group, step.alerts})
	}
}

func TestGroupsThatCannotBeReadAreComparedAsWritten(t *testing.T) {
	for _, c := range []struct {
		first, second string
		alerts        int
	}{{"A Rh+", "A Rh-", 1}, {"Rh+ B", "O", 1}, {"A Rh+", "a rh+", 0}} {
		s := clinictest.New()
		s.Offline(2)
		s.Write(1, "P", "register", `{"blood_group":%q}`, c.first)
		s.Write(2, "P", "register", `{"blood_group":%q}`, c.second)
		equal(t, "alerts of "+c.first+" and "+c.second, len(patient(t, s, "P").Alerts), c.alerts)
	}
}
