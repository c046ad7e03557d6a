package clinic_test

import (
	"testing"

	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/harness/knownbug"
)

func TestAnInfusionThatFHIRHaltsDoesNotRun(t *testing.T) {
	const report = `{"resourceType":"MedicationAdministration","status":%q,` +
		`"medicationCodeableConcept":{"text":"noradrenaline"},"request":{"reference":"MedicationRequest/%s"}}`
	for _, status := range []string{"on-hold", "stopped"} {
		t.Run(status, func(t *testing.T) {
			s := clinictest.New()
			s.Write(0, "P", "register", `{"admit":true}`)
			order := s.Write(0, "P", "drug_order", `{"drug":"noradrenaline","rate":"5 ml/h"}`)
			s.Write(0, "P", "drug_dose", report, "in-progress", order)
			equal(t, "the rate at first", patient(t, s, "P").Orders[0].RunningRate, "5 ml/h")
			s.Write(0, "P", "drug_dose", report, status, order)
			p := patient(t, s, "P")
			knownbug.Expect(t, "Z4", p.Orders[0].RunningSince == 0 || len(p.Alerts) > 0, "it still runs, with no alert")
		})
	}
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
