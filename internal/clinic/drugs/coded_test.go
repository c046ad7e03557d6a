package drugs_test

import (
	"strings"
	"testing"
)

const codedOrder = `{"resourceType":"MedicationRequest","medicationCodeableConcept":%s,"dosageInstruction":[{"text":"500 mg PO q8h"}]}`

func TestAConceptsWordsDoNotHideWhatItsCodingsName(t *testing.T) {
	const amoxicillin = `"coding":[{"system":"http://www.whocc.no/atc","code":"J01CA04"}]`
	for allergy, drug := range map[string]string{
		`{"code":{"text":"Drug allergy","coding":[{"code":"294505008","display":"Allergy to amoxicillin"}]}}`:      `{"text":"amoxicillin"}`,
		`{"code":{"coding":[{"display":"Antibiotic"},{"display":"Ampicillin (substance)"}]}}`:                      `{"text":"amoxicillin"}`,
		`{"code":{"text":"Drug allergy"},"reaction":[{"substance":{"text":"the red pills",` + amoxicillin + `}}]}`: `{"text":"amoxicillin"}`,
		`{"substance":"penicillin"}`: `{"text":"Moxatag",` + amoxicillin + `}`,
		`{"substance":"codeine"}`:    `{"text":"paracetamol","coding":[{"display":"Acetaminophen 500 MG / Codeine 30 MG"}]}`,
		`{"substance":"zopiclone"}`:  `{"text":"Imovane","coding":[{"display":"zopiclone"}]}`,
	} {
		w := newWard(t)
		w.write("allergy", "%s", allergy)
		w.write("drug_order", codedOrder, drug)
		w.expect(allergy, w.alerts(), "allergy")
	}
}

func TestACodingThatOnlyRepeatsADrugLeavesItsName(t *testing.T) {
	for name, display := range map[string]string{
		"Tylenol": "Acetaminophen 500 MG Oral Tablet", "Augmentin": "amoxicillin and beta-lactamase inhibitor", "zopiclone": "Zopiclone 7.5 MG",
		"Ringer's lactate": "Calcium Chloride / Lactate / Potassium Chloride / Sodium Chloride", "morphine": "Opioid analgesic",
	} {
		w := newWard(t)
		w.write("drug_order", codedOrder, `{"text":"`+name+`","coding":[{"display":"`+display+`"}]}`)
		w.expect(display, []any{w.chart().Orders[0].Drug, w.alerts()}, []any{name, ""})
	}
}

func TestAnOrderWhoseWordsAndCodeAreOfTwoDrugsIsNotDue(t *testing.T) {
	w := newWard(t)
	w.write("drug_order", codedOrder, `{"text":"amoxicillin","coding":[{"display":"morphine"}]}`)
	w.expect("its state and the alerts", []any{w.chart().Orders[0].DueState, w.alerts()}, []any{"unknown", "unfiled"})
}

func TestARemarkOnAFHIROrderIsInItsText(t *testing.T) {
	w := newWard(t)
	w.write("drug_order", `{"resourceType":"MedicationRequest","medicationCodeableConcept":{"text":"labetalol"},"dosageInstruction":[{%s}]}`,
		`"text":"100 mg bd, hold if SBP < 100","timing":{"repeat":{"period":12,"periodUnit":"h"}},"doseAndRate":[{"doseQuantity":{"value":100,"unit":"mg"}}]`)
	o := w.chart().Orders[0]
	w.expect(string(o.Text), []any{strings.Contains(string(o.Text), "hold if SBP < 100"), o.DueState, w.alerts()}, []any{true, "yes", ""})
}
