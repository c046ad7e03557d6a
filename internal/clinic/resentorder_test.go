package clinic_test

import (
	"testing"

	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/clinic/drugs"
)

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
