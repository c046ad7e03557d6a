package clinic_test

import (
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/service/english"
)

func TestMergingADischargedDuplicateLeavesAReturnedPatientInCare(t *testing.T) {
	s := admitted()
	s.Write(1, "P", "discharge", `{"outcome":"home"}`)
	s.Write(1, "U", "register", `{"ward":"1","admit":true}`)
	s.Write(1, "P", "register", `{"ward":"1","admit":true}`)
	s.Write(1, "P", "drug_order", `{"drug":"morphine","every_h":4}`)
	s.Write(1, "U", "discharge", `{"outcome":"home"}`)
	s.Write(1, "U P", "merge", `{"into":"P"}`)
	p := patient(t, s, "P")
	equal(t, "merged", []any{p.InCare(), len(p.Due), alertKinds(p)}, []any{true, 1, []string{"place"}})
	s.Write(1, "P", "move", `{"ward":"1"}`)
	p = patient(t, s, "P")
	equal(t, "settled", []any{len(p.Due), len(p.Alerts), len(staysOf(t, s, "P"))}, []any{1, 0, 2})
}

func TestSettlingADisputeKeepsTheCareOnTheDischargedWristband(t *testing.T) {
	s := admitted()
	s.Write(1, "U", "register", `{"ward":"1","admit":true}`)
	s.Write(1, "P", "discharge", `{"outcome":"left"}`)
	s.Write(1, "P U", "merge", `{"into":"U"}`)
	s.Write(1, "U", "move", `{"ward":"1"}`)
	equal(t, "care", careNow(patient(t, s, "U")), firstStaysCare)
	equal(t, "stays", len(staysOf(t, s, "U")), 1)
}

func TestAReturnEndsTheLastStayOnEveryWristband(t *testing.T) {
	for name, leaveAndReturn := range map[string]func(*clinictest.Story){
		"each discharged": func(s *clinictest.Story) {
			s.Write(1, "P", "discharge", `{"outcome":"home"}`)
			s.Write(1, "U", "discharge", `{"outcome":"home"}`)
			s.Write(1, "P U", "merge", `{"into":"U"}`)
			s.Write(1, "U", "register", `{"admit":true}`)
		},
		"by an outside system, before another merge": func(s *clinictest.Story) {
			s.Write(1, "P U", "merge", `{"into":"U"}`)
			s.Write(0, "U", "discharge", `{"outcome":"home"}`)
			s.Write(1, "V", "register", `{"admit":true}`)
			s.Write(1, "V U", "merge", `{"into":"U"}`)
		},
	} {
		s := admitted()
		s.Offline(0)
		s.Write(1, "U", "register", `{"ward":"1","admit":true}`)
		leaveAndReturn(s)
		equal(t, name, careNow(patient(t, s, "U")), noCareYet)
	}
}

func TestOneDeathOnASharedWristbandStopsNobodysDrugs(t *testing.T) {
	s := admitted()
	s.Write(2, "P", "register", `{"name":"Amina","sex":"female","admit":true}`)
	s.Write(1, "P", "discharge", `{"outcome":"died"}`)
	p := patient(t, s, "P")
	equal(t, "while it may be either", []any{p.InCare(), len(p.Due), p.Orders[0].Open()}, []any{true, 1, true})
	for _, a := range p.Alerts {
		if a.Kind == record.AlertIdentity {
			s.Write(1, "P", "acknowledge", `{"alert":%q}`, a.ID)
		}
	}
	p = patient(t, s, "P")
	equal(t, "once they are said to be one", []any{p.InCare(), len(p.Due), p.Orders[0].Open()}, []any{false, 0, false})
}

func TestAnEarlierOperationIsNoArrival(t *testing.T) {
	s := admitted()
	s.Write(1, "P", "surgery", `{"procedure":"laparotomy","at":%d}`, ago(s, 72*time.Hour))
	equal(t, "the arrival", staysOf(t, s, "P")[0].Arrival.Kind, record.KindRegister)
}

func TestAnOutsideOrderIsWeighedAgainstAnOutsideAllergy(t *testing.T) {
	s := clinictest.New()
	s.Write(0, "P", "register", `{"allergies":"penicillin"}`)
	s.Write(0, "P", "drug_order", `{"drug":"amoxicillin","every_h":8}`)
	equal(t, "alerts", alertKinds(patient(t, s, "P")), []string{"allergy"})
}

func TestRegisteringInADisputeEndsNoOrder(t *testing.T) {
	s := admitted()
	s.Offline(2)
	s.Write(1, "P", "move", `{"ward":"2"}`)
	s.Write(2, "P", "discharge", `{"outcome":"home"}`)
	s.Write(3, "P", "register", `{"ward":"2","admit":true}`)
	equal(t, "care", careNow(patient(t, s, "P")), firstStaysCare)
}

func TestAMergeWithAChartThatWasNeverClosedPutsAReturnInDispute(t *testing.T) {
	s := admitted()
	s.Write(1, "U", "register", `{"name":"Omar"}`)
	s.Write(1, "P", "discharge", `{"outcome":"home"}`)
	s.Write(1, "P", "move", `{"ward":"1"}`)
	s.Write(1, "U P", "merge", `{"into":"P"}`)
	equal(t, "alerts", alertKinds(patient(t, s, "P")), []string{"place"})
}

func TestAMoveThatEndedOrdersIsRaised(t *testing.T) {
	for kind, want := range map[string][]string{"move": {"stay"}, "register": nil} {
		s := admitted()
		s.Write(1, "P", "discharge", `{"outcome":"home"}`)
		s.Write(1, "P", kind, `{"ward":"1","admit":true}`)
		equal(t, kind, alertKinds(patient(t, s, "P")), want)
	}
}

func TestADeathAndALackOfAllergiesAreReadInOtherWords(t *testing.T) {
	for _, outcome := range []string{"Dead on arrival", "died in theatre", "mort", "متوفى"} {
		s := admitted()
		s.Write(0, "P", "discharge", `{"outcome":%q}`, outcome)
		s.Write(0, "P", "move", `{"ward":"Mortuary"}`)
		equal(t, outcome, patient(t, s, "P").Discharged, "died")
	}
	s := clinictest.New()
	s.Write(0, "P", "register", `{"allergies":["NKDA.","None.","NK","No known drug allergy"]}`)
	s.Write(0, "P", "surgery", `{"resourceType":"Procedure","code":{"text":"laparotomy"}}`)
	p := patient(t, s, "P")
	equal(t, "allergies", len(p.Allergies), 0)
	mentions(t, "an operation's code", []string{english.Of(clinic.Describe(p.Timeline[1]))}, "laparotomy")
}

func TestAnOutcomeThatOnlyStartsLikeADeathIsNone(t *testing.T) {
	for outcome, died := range map[string]bool{
		"Deceased: no": false, "Deceased: No, transferred": false, "died - false": false, "Décédé : non": false, "Death ruled out": false,
		"Dead bowel, transferred": false, "Deceased: unknown": false, "Died?": false,
		"Deceased: yes": true, "Died: no pulse on arrival": true, "Dead, no relatives": true, "Dead on arrival": true, "Died peacefully": true,
		"Dead prior to arrival": true, "Dead despite CPR": true, "Dead yesterday, sepsis": true, "Died - unknown": true, "Died. No. 12": true, "Died 0.30": true,
		"Death ruled out. Sent home": false, "Deceased N/A": false, "Deceased: No.Went home": false, "Deceased: yes.No relatives": true, "Died n.o.s.": true,
		"Dead 14:30": true, "Dead (sepsis)": true, "Death due to sepsis": true, "Died at home": true, "Patient died": true, "Patient deceased: no": false,
	} {
		s := admitted()
		s.Write(0, "P", "discharge", `{"outcome":%q}`, outcome)
		equal(t, outcome, patient(t, s, "P").Discharged == stays.OutcomeDied, died)
	}
}

func TestADischargeThatIsWrittenUpLateLeavesCareAtTheDoorToTheNewStay(t *testing.T) {
	s := admitted()
	s.Now = s.Now.Add(5 * day)
	s.Write(2, "P", "triage", `{"category":"yellow"}`)
	s.Write(2, "P", "drug_order", `{"drug":"aspirin","every_h":8}`)
	s.Write(2, "P", "register", `{"admit":true}`)
	s.Write(3, "P", "discharge", `{"outcome":"home","at":%d}`, ago(s, 4*day))
	p := patient(t, s, "P")
	equal(t, "care", []any{p.Triage.Category, p.Orders[0].Open(), p.Orders[1].Open()}, []any{"yellow", false, true})
}

func TestMergingAThirdWristbandEndsNoOrderWhileADischargeIsInDispute(t *testing.T) {
	s := admitted()
	s.Write(1, "Q", "register", `{"ward":"1","admit":true}`)
	s.Write(1, "P", "discharge", `{"outcome":"left"}`)
	s.Write(1, "Q P", "merge", `{"into":"P"}`)
	equal(t, "in dispute", alertKinds(patient(t, s, "P")), []string{"place"})
	s.Write(2, "U", "register", `{"ward":"2","admit":true}`)
	s.Write(2, "U P", "merge", `{"into":"P"}`)
	equal(t, "care", careNow(patient(t, s, "P")), firstStaysCare)
}

func TestMergingADischargedWristbandIsRaisedThoughThePatientWasMergedBefore(t *testing.T) {
	s := admitted()
	s.Write(1, "U P", "merge", `{"into":"P"}`)
	s.Write(1, "T", "register", `{"admit":true}`)
	s.Write(1, "T", "discharge", `{"outcome":"home"}`)
	s.Write(1, "T P", "merge", `{"into":"P"}`)
	p := patient(t, s, "P")
	equal(t, "merged", []any{p.InCare(), len(p.Due), alertKinds(p)}, []any{true, 1, []string{"place"}})
}

func TestMergingADischargedWristbandIsRaisedThoughTheLastMoveWasFromPaper(t *testing.T) {
	s := admitted()
	s.Now = s.Now.Add(day)
	s.Write(1, "P", "move", `{"ward":"2","at":%d}`, ago(s, time.Hour))
	s.Write(1, "T", "register", `{"admit":true}`)
	s.Write(1, "T", "discharge", `{"outcome":"home"}`)
	s.Write(1, "T P", "merge", `{"into":"P"}`)
	p := patient(t, s, "P")
	equal(t, "merged", []any{p.InCare(), len(p.Due), alertKinds(p)}, []any{true, 1, []string{"place"}})
	s.Write(1, "P", "move", `{"ward":"2"}`)
	p = patient(t, s, "P")
	equal(t, "settled", []any{len(p.Due), len(p.Alerts)}, []any{1, 0})
}

func TestAMergeSettlesNoDischargeThatCouldEndEitherStay(t *testing.T) {
	s := admitted()
	s.Write(2, "T", "discharge", `{"outcome":"transferred"}`)
	s.Now = s.Now.Add(day)
	s.Write(1, "P", "register", `{"admit":true}`)
	s.Write(1, "P", "discharge", `{"outcome":"home","at":%d}`, ago(s, 2*time.Hour))
	equal(t, "before the merge", alertKinds(patient(t, s, "P")), []string{"stay"})
	s.Write(1, "T P", "merge", `{"into":"P"}`)
	p := patient(t, s, "P")
	equal(t, "after it", []any{p.InCare(), openKinds(p.Alerts)}, []any{true, []string{"stay"}})
	s.Write(1, "P", "discharge", `{"outcome":"home"}`)
	p = patient(t, s, "P")
	equal(t, "once it is settled", []any{p.InCare(), len(p.Alerts)}, []any{false, 0})
}

func TestARedTagThatIsMergedIntoADischargedChartIsNotDroppedInSilence(t *testing.T) {
	for _, caredForSince := range []bool{false, true} {
		s := clinictest.New()
		s.Write(1, "P", "register", `{"name":"Omar","admit":true}`)
		s.Offline(1)
		s.Write(2, "T", "triage", `{"category":"red"}`)
		if caredForSince {
			s.Write(1, "P", "triage", `{"category":"green"}`)
		}
		s.Write(1, "P", "discharge", `{"outcome":"home"}`)
		s.Write(2, "T P", "merge", `{"into":"P"}`)
		equal(t, "under To sort", len(patient(t, s, "P").ToSort) > 0, !caredForSince)
	}
}
