package clinic_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/model/event"
)

func TestATourniquetAndPacksOutlastAStay(t *testing.T) {
	s := clinictest.New()
	open := func() (kinds []string) {
		for _, task := range patient(t, s, "P-1").Open.Recorded {
			kinds = append(kinds, task.Kind)
		}
		return kinds
	}
	s.Write(1, "P-1", "register", `{"admit":true}`)
	tourniquet := s.Write(1, "P-1", "task", `{"task":"tourniquet"}`)
	s.Write(1, "P-1", "task", `{"text":"call the family"}`)
	s.Write(1, "P-1", "surgery", `{"packs_left":3}`)
	s.Write(1, "P-1", "discharge", `{"outcome":"transferred"}`)
	s.Write(1, "P-1", "register", `{"admit":true}`)
	equal(t, "on return", open(), []string{"tourniquet", "packs"})
	s.Write(1, "P-1", "task", `{"task":"tourniquet","done":%q}`, tourniquet)
	equal(t, "after Done", open(), []string{"packs"})

	home := event.Write{Entities: []event.Entity{clinictest.Entity("P-1")}, Kind: "discharge", Body: []byte(`{"outcome":"home"}`)}
	if warned, err := site(s).Check(home, s.Now.UnixMilli()); err != nil || len(warned) != 1 {
		t.Errorf("going home with packs in draws %v, %v", warned, err)
	}
}

func TestBloodWithNoReceiptIsAHazardUntilItIsChecked(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "P-1", "register", `{"blood_group":"O+"}`)
	s.Write(1, "GWB-014-RC", "blood_receive", `{"group":"A+","product":"red_cells"}`)
	s.Write(1, "P-1 GWB-014", "transfusion", `{}`)
	equal(t, "with no receipt", openKinds(patient(t, s, "P-1").Alerts), []string{"unreceived"})
	s.Write(1, "GWB-014", "blood_receive", `{"group":"O+","product":"red_cells"}`)
	equal(t, "with one", len(openKinds(patient(t, s, "P-1").Alerts)), 0)
}

func TestAnOldDischargeDoesNotEndThePresentStay(t *testing.T) {
	for name, between := range map[string]func(*clinictest.Story){
		"after care":   func(s *clinictest.Story) { s.Write(1, "P-1", "triage", `{"category":"red"}`) },
		"an hour late": func(s *clinictest.Story) { s.Now = s.Now.Add(time.Hour) },
	} {
		s := clinictest.New()
		stay := s.Write(1, "P-1", "register", `{"admit":true,"stay":"new"}`)
		between(s)
		s.Write(1, "P-1", "discharge", `{"outcome":"home","stay":%q,"at":%d}`, stay, ago(s, 4*time.Hour))
		p := patient(t, s, "P-1")
		equal(t, name, []any{p.Discharged, len(p.ToSort)}, []any{"", 1})
	}
}

func TestTwoArrivalsWithNothingInCommonMayBeTwoPeople(t *testing.T) {
	for second, two := range map[string]bool{
		`{"sex":"female","age":"5","admit":true}`: true,
		`{"sex":"male","age":"40"}`:               false,
		`{"name":"Omar","age":"40","admit":true}`: false,
	} {
		s := clinictest.New()
		s.Write(1, "P-1", "register", `{"name":"Omar Ali","blood_group":"A+","admit":true}`)
		s.Write(2, "P-1", "register", "%s", second)
		p := patient(t, s, "P-1")
		equal(t, second, []bool{slices.Contains(openKinds(p.Alerts), "identity"), p.GroupWithheld}, []bool{two, two})
	}
}

func TestAnUnplacedPatientIsInTheWardThatThePhoneThenServed(t *testing.T) {
	s := clinictest.New()
	s.PhoneWards = map[event.PhoneID]string{1: "B"}
	s.Write(1, "P-1", "triage", `{"category":"red","phone_ward":"A"}`)
	equal(t, "ward", patient(t, s, "P-1").Place.Ward, "A")
}

func TestATourniquetOnADischargedChartPutsThePatientOnTheBoard(t *testing.T) {
	for task, back := range map[string]bool{"tourniquet": true, "Packs": true, "theatre": false, "other": false} {
		s := clinictest.New()
		s.Write(1, "P", "register", `{"admit":true}`)
		s.Write(1, "P", "discharge", `{"outcome":"home"}`)
		s.Now = s.Now.Add(time.Hour)
		s.Write(0, "P", "task", `{"task":%q}`, task)
		equal(t, task, patient(t, s, "P").InCare(), back)
	}
}

func TestTheHazardOfOneLabelOnManyBagsIsShort(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "GWB", "blood_receive", `{"group":"O-"}`)
	for i := range 200 {
		s.Write(1, fmt.Sprintf("P-%d GWB", i), "transfusion", `{}`)
	}
	alerts := patient(t, s, "P-150").Alerts
	equal(t, "hazards", openKinds(alerts), []string{"unit"})
	if size := len(alerts[0].ID) + len(alerts[0].Text); size > 2000 {
		t.Errorf("each patient's hazard takes %d bytes", size)
	}
}
