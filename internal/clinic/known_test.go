package clinic_test

import (
	"strings"
	"testing"
	"time"

	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/identity"
	"lifeboat/internal/harness/knownbug"
)

func TestAnArabicNameIsTheSameJoinedOrApart(t *testing.T) {
	const apart, joined = "عبد الله حسن", "عبدالله حسن"
	s := clinictest.New()
	s.Offline(2)
	s.Write(1, "P", "register", `{"name":%q,"age":"40","admit":true}`, apart)
	s.Write(2, "P", "register", `{"name":%q,"age":"40","admit":true}`, joined)
	found := strings.Contains(identity.SearchText(nil, apart, ""), identity.SearchWords(joined)[0])
	disputes := alertsOfKind(patient(t, s, "P"), "identity")
	knownbug.Expect(t, "X24", found && disputes == 0, "found by the other spelling: %v; identity alerts: %d", found, disputes)
}

func TestARedTagThatIsMergedIntoADischargedChartIsNotDroppedInSilence(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "P", "register", `{"name":"Omar","admit":true}`)
	s.Offline(1)
	s.Write(2, "T", "triage", `{"category":"red"}`)
	s.Write(1, "P", "discharge", `{"outcome":"home"}`)
	s.Write(2, "T P", "merge", `{"into":"P"}`)
	p := patient(t, s, "P")
	knownbug.Expect(t, "R37", p.InCare() || len(openKinds(p.Alerts)) > 0, "the patient is off the boards, with no alert")
}

func TestAFHIROrderThatIsSentAgainAsStoppedIsNotDue(t *testing.T) {
	const request = `{"resourceType":"MedicationRequest","id":"rx1","status":%q,"intent":"order","medicationCodeableConcept":{"text":"enoxaparin"},` +
		`"dosageInstruction":[{"timing":{"repeat":{"frequency":1,"period":1,"periodUnit":"d"}}}]}`
	s := clinictest.New()
	s.Write(0, "P", "register", `{"admit":true}`)
	s.Write(0, "P", "drug_order", request, "active")
	equal(t, "the active order", patient(t, s, "P").Orders[0].DueState, drugs.DueYes)
	s.Write(0, "P", "drug_order", request, "stopped")
	p := patient(t, s, "P")
	if p.Orders[0].DueState == drugs.DueYes && len(p.Alerts) == 0 {
		t.Error("it is still due, with no alert")
	}
}

func TestAnInfusionsNewRateHasTheTimeOfTheChange(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "P", "register", `{"admit":true}`)
	order := s.Write(1, "P", "drug_order", `{"drug":"insulin","shape":"infusion","rate":"2 units/h"}`)
	s.Write(1, "P", "drug_dose", `{"order":%q,"rate":"2 units/h"}`, order)
	s.Now = s.Now.Add(5 * time.Hour)
	changed := s.Now.UnixMilli()
	s.Write(1, "P", "drug_dose", `{"order":%q,"rate":"8 units/h"}`, order)
	o := patient(t, s, "P").Orders[0]
	equal(t, "the rate", o.RunningRate, "8 units/h")
	knownbug.Expect(t, "X21", o.RunningSince == changed, "the new rate is shown with a time %d minutes before it was set", (changed-o.RunningSince)/60_000)
}
