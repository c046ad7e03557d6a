package drugs_test

import (
	"fmt"
	"strings"
	"testing"
	"time"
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

func TestADiluentOrAGroupIsNoOtherDrug(t *testing.T) {
	const order = `{"resourceType":"MedicationRequest","medicationReference":{"reference":"#m"},"dosageInstruction":[{"text":"1 g IV q8h"}],
		"contained":[{"resourceType":"Medication","id":"m","code":{"text":%q,"coding":[{"display":%q}]},"ingredient":[
		{"itemCodeableConcept":{"text":%q}},{"itemCodeableConcept":{"text":%q}%s}]}]}`
	const inactive = `,"isActive":false`
	for _, c := range []struct{ text, coding, first, second, flag, want string }{
		{"Ceftriaxone", "", "ceftriaxone", "sodium chloride", inactive, "Ceftriaxone"},
		{"Ceftriaxone", "", "", "sodium chloride", inactive, "Ceftriaxone"},
		{"Vancomycin", "", "vancomycin", "glucose", "", "Vancomycin"},
		{"Tigecycline", "", "tigecycline", "sodium chloride", "", "Tigecycline"},
		{"Normal saline", "", "sodium chloride", "water for injection", "", "Normal saline"},
		{"Ceftriaxone", "", "ceftriaxone", "lidocaine", "", "Ceftriaxone (ceftriaxone, lidocaine)"},
		{"Ceftriaxone", "", "ceftriaxone", "lidocaine", inactive, "Ceftriaxone (ceftriaxone, lidocaine)"},
		{"Enoxaparin", "Heparin group", "", "", "", "Enoxaparin"},
	} {
		w := newWard(t)
		w.write("drug_order", order, c.text, c.coding, c.first, c.second, c.flag)
		o := w.chart().Orders[0]
		w.expect(fmt.Sprint(c), []any{o.Drug, o.DueState, w.alerts()}, []any{c.want, "yes", ""})
	}
	w := newWard(t)
	w.write("drug_order", order, "Ceftriaxone", "", "morphine", "sodium chloride", inactive)
	w.expect("with another drug as its only active ingredient", w.chart().Orders[0].DueState, "unknown")
}

func TestACodedDrugIsOneDrugByEitherName(t *testing.T) {
	const dose = `{"resourceType":"MedicationAdministration","medicationCodeableConcept":%s,"dosage":{"text":"500 mg PO"}}`
	const brand, generic, coded = `{"text":"Taxim"}`, `{"text":"cefotaxime"}`, `{"text":"Taxim","coding":[{"display":"cefotaxime"}]}`
	for _, c := range [][2]string{
		{coded, brand}, {coded, generic}, {coded, coded}, {brand, coded}, {generic, coded},
		{coded, `{"text":"Taxim","coding":[{"display":"Cefotaxime 500 MG Injection"}]}`},
		{`{"text":"Imovane","coding":[{"display":"zopiclone"}]}`, `{"text":"Imovane"}`},
		{`{"text":"Imovane","coding":[{"display":"zopiclone"}]}`, `{"text":"zopiclone"}`},
		{`{"text":"Zavicefta","coding":[{"display":"ceftazidime and avibactam"}]}`, `{"text":"Zavicefta"}`},
		{`{"text":"lidocaine","coding":[{"display":"lidocaine and adrenaline"}]}`, `{"text":"lidocaine"}`},
	} {
		w := newWard(t)
		w.write("drug_order", codedOrder, c[0])
		next := w.in(8 * time.Hour)
		w.write("drug_dose", dose, c[1])
		o := w.chart().Orders[0]
		w.expect(fmt.Sprint(c), []any{o.DueState, o.DueAt, w.alerts()}, []any{"yes", next, ""})
	}
}

func TestDrugsThatShareOnlyWordsOrACodedClassStayApart(t *testing.T) {
	const concept = `{"text":%q,"coding":[{"display":%q}]}`
	for _, c := range [][4]string{
		{"Antibiotic", "cefotaxime", "Antibiotic", "metronidazole"},
		{"Antibiotic", "tigecycline", "Antibiotic", "fosfomycin"},
		{"Taxim", "cephalosporins", "Zifi", "cephalosporins"},
		{"Imovane", "Hypnotic", "Stilnox", "Hypnotic"},
		{"Zavicefta", "ceftazidime and avibactam", "ceftazidime", "ceftazidime"},
	} {
		w := newWard(t)
		w.write("drug_order", codedOrder, fmt.Sprintf(concept, c[0], c[1]))
		first := w.chart().Orders[0].DueAt
		other := w.write("drug_order", codedOrder, fmt.Sprintf(concept, c[2], c[3]))
		w.write("drug_dose", `{"order":%q}`, other)
		w.expect(fmt.Sprint(c), w.chart().Orders[0].DueAt, first)
	}
}
