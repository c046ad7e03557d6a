package fhir_test

import (
	"fmt"
	"testing"

	"lifeboat/internal/clinic/fhir"
)

func TestAConditionOrAnotherAmountInADosagesTextIsNotPassedOver(t *testing.T) {
	const dosage = `"text":%q,"timing":{"repeat":{"period":8,"periodUnit":"h"}},"doseAndRate":[{"doseQuantity":{"value":1,"unit":"g"}}]`
	for understood, texts := range map[bool][]string{
		false: {
			"only if febrile", "1 g q8h if temp > 38.5", "1 g when in pain", "in case of fever", "1 g si fièvre", "for temp above 38", "1 g for pain > 4",
			"500 mg q8h", "100mg IV", "2 g q8h until afebrile", "500 mg q8h, max 4 g a day", "250-500 mg", "2 g in 100 ml saline",
		},
		true: {
			"1000 mg q8h", "1 g q8h until afebrile", "1 g q8h, hold if SBP < 100", "1 g q8h, call the doctor if febrile", "1 g with food if possible",
			"2 x 500 mg q8h", "two 500 mg tablets", "2 tablets of 500 mg", "15 mg/kg q8h", "15 mg per kg", "500 mg to 1 g", "0.5-1 g",
			"q8h, max 4 g a day", "3 g a day in divided doses", "1 g in 100 ml saline", "1,000 mg",
			"for 5 days or until temp below 38", "for fever, to keep temp < 38",
		},
	} {
		for _, text := range texts {
			if got := fields("drug_order", fmt.Sprintf(request, fmt.Sprintf(dosage, text)), fhir.Unread); (got == "") != understood {
				t.Errorf("%s: got %q, want understood to be %v", text, got, understood)
			}
		}
	}
	asNeeded := fmt.Sprintf(dosage, "only if febrile") + `,"asNeededBoolean":true`
	if got := fields("drug_order", fmt.Sprintf(request, asNeeded), "shape", fhir.Unread); got != "shape=as_needed" {
		t.Errorf("a condition on an order that is as needed: got %s", got)
	}
}

func TestAdviceSetsAConditionOnlyIfItIsAboutTakingTheDrug(t *testing.T) {
	const dosage = `"patientInstruction":%q,"timing":{"repeat":{"period":8,"periodUnit":"h"}}`
	for text, understood := range map[string]bool{
		"only if febrile": false, "Take 2 tablets when in pain": false, "use in case of fever": false,
		"take with food if it upsets the stomach": true, "do not drive if drowsy": true, "call the nurse if dizzy": true,
		"If dizzy, call the nurse": true,
	} {
		if got := fields("drug_order", fmt.Sprintf(request, fmt.Sprintf(dosage, text)), fhir.Unread); (got == "") != understood {
			t.Errorf("%s: got %q, want understood to be %v", text, got, understood)
		}
	}
}
