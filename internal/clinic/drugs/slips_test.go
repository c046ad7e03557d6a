package drugs_test

import (
	"slices"
	"testing"

	"lifeboat/internal/clinic/finding"
)

const unusual = "question limit.unusual"

func TestThousandsAndMilliequivalentsAreComparedWithTheFormulary(t *testing.T) {
	for body, want := range map[string]string{
		`"heparin","dose":"50 000 units"`: unusual, `"heparin","dose":"50\u202f000 UI"`: unusual, `"heparin","rate":"12 500 units/h"`: unusual,
		`"heparin","dose":"5 000 units"`: "", `"benzylpenicillin","dose":"2 400 000 units"`: "",
		`"paracetamol","dose":"2 500 mg"`: "note limit.unchecked", // it may be two tablets
		`"KCl","dose":"200 mEq"`:          unusual, `"KCl","rate":"100 mEq/h"`: unusual, `"KCl","dose":"40 mEq"`: "",
		`"MgSO4","dose":"48 mEq"`: "", `"MgSO4","dose":"160 mEq"`: unusual,
	} {
		newWard(t).finds(want, "drug_order", `{"drug":%s}`, body)
	}
}

func TestAnAmountInTheDrugsNameIsComparedIfThereIsNoOther(t *testing.T) {
	for body, want := range map[string]string{
		`"morphine 100 mg"`: unusual, `"morphine 30mg IV"`: unusual, `"heparin 50 000 units"`: unusual,
		`"morphine 10 mg"`: "", `"morphine 100 mg","dose":"5 mg"`: "", `"insulin 100 units/ml"`: "", `"calcium gluconate saline 100 ml"`: "",
	} {
		for _, kind := range []string{"drug_order", "drug_dose"} {
			newWard(t).finds(want, kind, `{"drug":%s}`, body)
		}
	}
}

func TestAScheduleFarAboveADaysUsualTotalIsAskedAbout(t *testing.T) {
	const asks, order = "question limit.overDaily", `{"drug":%q,"dose":%q,"every_h":%d}`
	w := newWard(t)
	w.finds(asks, "drug_order", order, "paracetamol", "1 g", 1)
	w.finds(asks, "drug_order", order, "gentamicin", "400 mg", 2)
	w.finds("", "drug_order", order, "paracetamol", "1 g", 6)
	w.finds("", "drug_order", order, "salbutamol", "5 mg", 1)
	w.write("vitals", `{"weight":10}`)
	w.finds(asks, "drug_order", order, "paracetamol", "150 mg", 1)
	w.finds("", "drug_order", order, "paracetamol", "15 mg/kg", 4)
	w.table = "paracetamol | 4 g/day"
	w.finds("danger limit.overDaily", "drug_order", order, "paracetamol", "300 mg", 1)
}

func (w *ward) reaches(level finding.Level, body string) bool {
	return slices.ContainsFunc(w.check("drug_order", "%s", body), func(f finding.Finding) bool { return f.Level == level })
}

func TestAnAllergensWordsAreReadTogether(t *testing.T) {
	for _, c := range []struct {
		allergy, drug string
		danger        bool
	}{
		{"Tylenol 3", "morphine", true}, {"Tylenol #3", "paracetamol", true}, {"tylenol no. 4, latex", "codeine", true}, {"codeine", "Tylenol #3", true},
		{"Tylenol", "morphine", false}, {"Tylenol 3 g", "morphine", false}, {"Tylenol 3 years ago", "morphine", false},
		{"bee venom", "antivenom", false}, {"anti venom", "antivenom", true}, {"bee venom, antivenom", "antivenom", true},
		{"bee stings, anti-venom", "antivenom", true},
	} {
		w := newWard(t)
		w.write("allergy", `{"substance":%q}`, c.allergy)
		w.expect(c.allergy+" and "+c.drug, w.reaches(finding.LevelDanger, `{"drug":"`+c.drug+`"}`), c.danger)
	}
}

func TestEverySlipInAnOrderIsCaught(t *testing.T) {
	var missed []string
	for _, body := range []string{
		`{"drug":"paracetamol","dose":"20 tablets"}`, `{"drug":"morphine","dose":"10 ml"}`, `{"drug":"paracetamol","dose":"10 500 mg"}`,
		`{"drug":"amlodipine","dose":"10 mg","every_h":2}`, `{"drug":"paracetamol","dose":"1 g","shape":"as_needed","every_h":1}`,
	} {
		if !newWard(t).reaches(finding.LevelQuestion, body) {
			missed = append(missed, body)
		}
	}
	for brand, drug := range map[string]string{"ASA": "aspirin", "Clamoxyl": "amoxicillin"} {
		w := newWard(t)
		w.write("allergy", `{"substance":%q}`, brand)
		if !w.reaches(finding.LevelDanger, `{"drug":"`+drug+`"}`) {
			missed = append(missed, brand)
		}
	}
	for _, condition := range []string{`"additionalInstruction":[{"text":"only if febrile"}]`, `"asNeededFor":[{"text":"fever"}]`, `"text":"for temp above 38"`} {
		w := newWard(t)
		w.write("drug_order", `{"resourceType":"MedicationRequest","medicationCodeableConcept":{"text":"paracetamol"},`+
			`"dosageInstruction":[{"timing":{"repeat":{"period":8,"periodUnit":"h"}},%s}]}`, condition)
		if w.chart().Orders[0].Shape == "scheduled" {
			missed = append(missed, condition)
		}
	}
	if len(missed) > 0 {
		t.Errorf("these are not caught: %s", missed)
	}
}

func TestOrdinaryCountsVolumesAndIntervalsAreNotAskedAbout(t *testing.T) {
	const unchecked = "note limit.unchecked"
	for body, want := range map[string]string{
		`"paracetamol","dose":"2 tablets"`: unchecked, `"prednisolone","dose":"8 tablets"`: unchecked, `"omeprazole","dose":"2 capsules"`: unchecked,
		`"morphine","dose":"1 ml","route":"IV"`: unchecked, `"oramorph","dose":"10 ml","route":"PO"`: unchecked, `"paracetamol","dose":"100 ml","route":"IV"`: unchecked,
		`"paracetamol","dose":"2 x 500 mg"`: unchecked, `"paracetamol","dose":"20 x 500 mg"`: unusual, `"omeprazole","dose":"10 capsules"`: unusual,
		`"amlodipine","dose":"5 mg","every_h":24`: "", `"ceftriaxone","dose":"2 g","every_h":12`: "", `"benzylpenicillin","dose":"1.2 g","every_h":4`: "",
		`"morphine","dose":"2 mg","shape":"as_needed","every_h":0.25`: "", `"paracetamol","dose":"1 g","shape":"as_needed","every_h":4`: "",
		`"azithromycin","dose":"500 mg","every_h":2`: "question limit.tooOften",
	} {
		newWard(t).finds(want, "drug_order", `{"drug":%s}`, body)
	}
}
