package clinic_test

import (
	"fmt"
	"testing"
	"time"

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
		s.Write(2, on, "correction", `{"target":%q}`, s.Write(2, on, "triage", `{"category":"green"}`))
		triage := s.Write(2, on, "triage", `{"category":"red"}`)
		order := s.Write(2, on, "drug_order", `{"drug":"cefazolin","every_h":8}`)
		if bySplit {
			splitOff(s, "X T", triage, order)
		}
		s.Write(2, "T P", "merge", `{"into":"P"}`)
		p := patient(t, s, "P")
		equal(t, "on the board", []any{p.InCare(), p.InWard("w2"), p.Triage.Category, len(p.ToSort), p.Orders[1].Open()}, []any{true, true, "red", 1, true})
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
		s.Offline(1) // the alert is enough, whatever else that phone has shown
		s.Write(2, "P", "discharge", `{"outcome":%q}`, outcome)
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

func TestMergingAMistypedWristbandReadmitsNobody(t *testing.T) {
	for _, c := range []struct {
		kind, outcome string
		afterwards    bool
	}{{"vitals", "home", false}, {"triage", "home", false}, {"note", "home", true}, {"triage", "died", true}} {
		s := clinictest.New()
		s.Write(1, "P", "register", `{"name":"Omar","admit":true}`)
		stray := func() { s.Write(2, "T", c.kind, `{"pulse":80,"category":"black"}`) }
		if !c.afterwards {
			stray()
		}
		s.Write(1, "P", "discharge", `{"outcome":%q}`, c.outcome)
		if c.afterwards {
			stray()
		}
		s.Write(1, "T P", "merge", `{"into":"P"}`)
		p := patient(t, s, "P")
		equal(t, fmt.Sprint(c), []any{p.InCare(), openKinds(p.Alerts)}, []any{false, []string(nil)})
	}
}

func TestAReturnWithAnotherGroupIsHeldToBothUnlessTheFirstWasCleared(t *testing.T) {
	for _, cleared := range []bool{false, true} {
		s := clinictest.New()
		s.Write(1, "P", "register", `{"blood_group":"O-","admit":true}`)
		if cleared {
			s.Write(1, "P", "register", `{"clear":["blood_group"]}`)
		}
		s.Write(1, "P", "discharge", `{"outcome":"home"}`)
		s.Write(1, "P", "register", `{"blood_group":"A+","admit":true}`)
		s.Write(1, "G1", "blood_receive", `{"group":"A+","product":"red cells"}`)
		s.Write(1, "P G1", "transfusion", `{}`)
		equal(t, fmt.Sprint("cleared: ", cleared), openKinds(patient(t, s, "P").Alerts), map[bool][]string{false: {"group", "mismatch"}}[cleared])
	}
}

func TestAMergeDoesNotDischargeAWristbandThatHasOnlyOrders(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "P", "register", `{"name":"Omar","admit":true}`)
	s.Write(1, "P", "discharge", `{"outcome":"home"}`)
	s.Write(2, "T", "drug_order", `{"drug":"cefazolin","every_h":8}`)
	s.Write(2, "T P", "merge", `{"into":"P"}`)
	p := patient(t, s, "P")
	equal(t, "merged", []any{p.InCare(), p.Orders[0].Open(), openKinds(p.Alerts)}, []any{true, true, []string{"stay"}})
	s.Write(2, "P", "register", `{"admit":true}`)
	equal(t, "once registered", openKinds(patient(t, s, "P").Alerts), nil)
}

func TestATagThatWasFollowedByARealArrivalOrADischargeAddsNoStay(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "P", "register", `{"admit":true}`)
	s.Write(1, "P", "discharge", `{"outcome":"home"}`)
	s.Write(2, "T", "triage", `{"category":"red"}`)
	s.Write(1, "P", "register", `{"admit":true,"ward":"B"}`)
	s.Write(1, "T P", "merge", `{"into":"P"}`)
	p := patient(t, s, "P")
	equal(t, "in the stay", []any{p.Place.Ward, openKinds(p.Alerts)}, []any{"B", []string(nil)})

	s = clinictest.New()
	s.Write(1, "P", "register", `{"admit":true,"at":%d}`, ago(s, 3*time.Hour))
	s.Write(2, "T", "triage", `{"category":"red"}`)
	s.Write(1, "P", "discharge", `{"outcome":"home","at":%d}`, ago(s, time.Hour))
	s.Write(1, "T P", "merge", `{"into":"P"}`)
	fromPaper := patient(t, s, "P")
	equal(t, "after a discharge from paper", []any{len(fromPaper.Stays), fromPaper.Discharged, len(fromPaper.ToSort)}, []any{1, "home", 1})
}

func TestAnEarlierMergeDoesNotHideAReturnOnATag(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "P", "register", `{"admit":true}`)
	s.Write(1, "D P", "merge", `{"into":"P"}`)
	s.Write(1, "P", "discharge", `{"outcome":"home"}`)
	s.Write(1, "T", "triage", `{"category":"red"}`)
	s.Write(1, "T P", "merge", `{"into":"P"}`)
	equal(t, "in care", patient(t, s, "P").InCare(), true)
}

func TestAStayThatBeganOnATagIsStillCountedOnceItHasEnded(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "P", "register", `{"admit":true}`)
	s.Write(1, "P", "discharge", `{"outcome":"home"}`)
	s.Write(1, "T", "triage", `{"category":"red"}`)
	s.Write(1, "T P", "merge", `{"into":"P"}`)
	s.Write(1, "P", "discharge", `{"outcome":"died"}`)
	equal(t, "stays", len(staysOf(t, s, "P")), 2)
}

func TestTwoReturnsFromPaperAfterAForgottenDischargeAreToSort(t *testing.T) {
	s := admitted()
	s.Now = s.Now.Add(day)
	s.Write(1, "P", "discharge", `{"outcome":"home"}`)
	s.Write(1, "P", "register", `{"admit":true,"at":%d}`, ago(s, 5*time.Hour))
	s.Write(1, "P", "discharge", `{"outcome":"transferred","at":%d}`, ago(s, 3*time.Hour))
	s.Write(1, "P", "register", `{"admit":true,"at":%d}`, ago(s, time.Hour))
	p := patient(t, s, "P")
	equal(t, "back", []any{p.InCare(), len(p.Due), len(p.ToSort)}, []any{true, 0, 1})
}
