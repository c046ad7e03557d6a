package drugs_test

import (
	"fmt"
	"testing"
)

func TestAFHIROrdersWordsAreNeverDropped(t *testing.T) {
	const start, rate = `"timing":{"event":["2026-03-01T02:00:00Z"]}`, `"doseAndRate":[{"rateQuantity":{"value":200,"unit":"ml/h"}}]`
	for dosage, want := range map[string]string{
		`"text":"1 g every 12 hours for 5 days",` + start:                    "scheduled",
		`"text":"1-0-1",` + start:                                            "unknown",
		`"text":"1 g every 12 hours",` + rate:                                "scheduled",
		`"text":"every 4 hours at most","asNeededBoolean":true`:              "unknown",
		`"patientInstruction":"twice daily"`:                                 "scheduled",
		`"timing":{"repeat":{"boundsPeriod":{"end":"2026-03-06"}}}`:          "unknown",
		`"text":"Ceftriaxone 1.5 g IV once",` + start:                        "once",
		`"text":"1 g as needed for severe pain","asNeededBoolean":true`:      "as_needed",
		`"text":"1 g as needed for pain twice daily","asNeededBoolean":true`: "as_needed",
		`"text":"1 g if needed for pain",` + start:                           "as_needed",
		`"text":"1 g IV slowly, over 5 minutes",` + start:                    "once",
		`"text":"1 g IV over 5 days",` + start:                               "unknown",
		`"patientInstruction":"Take with food",` + start:                     "once",
		`"patientInstruction":"Take with meals",` + start:                    "unknown",
		`"text":"Infuse at 200 ml/h",` + rate:                                "infusion",
		`"text":"1 g for seizure over 5 minutes"`:                            "unknown",
		`"text":"1 g for breakthrough pain",` + start:                        "unknown",
		`"text":"IV at 200 ml/h",` + rate:                                    "infusion",
		`"text":"1 g as needed","asNeededBoolean":true`:                      "as_needed",
	} {
		w := newWard(t)
		w.write("drug_order", `{"resourceType":"MedicationRequest","medicationCodeableConcept":{"text":"ceftriaxone"},"dosageInstruction":[{%s}]}`, dosage)
		w.expect(dosage, w.chart().Orders[0].Shape, want)
	}
}

func TestAHazardIsRaisedWhereverFHIRNamesTheSubstance(t *testing.T) {
	for allergy, order := range map[string]string{
		`{"substance":"penicillin"}`: `{"medicationCodeableConcept":{"coding":[{"code":"D123"},{"code":"723","display":"amoxicillin"}]}}`,
		`{"code":{"text":"Drug allergy"},"reaction":[{},{"substance":{"text":"penicillin"}}]}`: `{"drug":"amoxicillin"}`,
	} {
		w := newWard(t)
		w.write("allergy", "%s", allergy)
		w.write("drug_order", "%s", order)
		w.expect(allergy, w.alerts(), "allergy")
	}
}

func TestAFHIROrderThatIsSentAgainReplacesItself(t *testing.T) {
	const request = `{"resourceType":"MedicationRequest","id":%q,"status":%q,"medicationCodeableConcept":{"text":%q}}`
	w := newWard(t)
	w.write("drug_order", request, "rx1", "active", "enoxaparin")
	w.write("drug_order", request, "rx2", "stopped", "enoxaparin")
	w.write("drug_order", request, "rx1", "stopped", "morphine")
	w.expect("due after other resources were stopped", len(w.chart().Due), 1)
	w.write("drug_order", request, "rx1", "stopped", "enoxaparin")
	w.expect("due after its own stop", len(w.chart().Due), 0)
}

func TestAFHIRAllergyReadsLikeTheFormsOwn(t *testing.T) {
	const coded = `{"resourceType":"AllergyIntolerance","criticality":"unable-to-assess","code":{"coding":[{"system":"http://snomed.info/sct","code":%q}]}}`
	for resource, own := range map[string]string{
		`{"resourceType":"AllergyIntolerance","category":["food"],"code":{"text":"okra"}}`: `{"substance":"okra","category":"no_drug"}`,
		fmt.Sprintf(coded, "716186003"):     `{"substance":"NKDA"}`,
		fmt.Sprintf(coded, "1631000175102"): `{"substance":"not asked"}`,
		fmt.Sprintf(coded, "429625007"):     `{"substance":"not asked"}`, // no food allergy says nothing of drugs
	} {
		reading := func(body string) []any {
			w := newWard(t)
			w.write("allergy", "%s", body)
			return []any{len(w.chart().Allergies), w.chart().NoKnownAllergies, w.check("drug_order", `{"drug":"morphine","dose":"5 mg"}`).Texts()}
		}
		newWard(t).expect(resource, reading(resource), reading(own))
	}
}
