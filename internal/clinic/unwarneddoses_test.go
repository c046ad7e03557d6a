package clinic_test

import (
	"strings"
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/service/english"
)

func TestAnAllergyToAClassWarnsInTheSingularToo(t *testing.T) {
	for class, drug := range map[string]string{
		"Penicillin": "amoxicillin", "Cephalosporin": "ceftriaxone", "Carbapenem": "meropenem", "Beta-lactam": "cefazolin",
		"Sulfonamide": "co-trimoxazole", "Macrolide": "erythromycin", "Fluoroquinolone": "ciprofloxacin", "Aminoglycoside": "gentamicin",
		"Tetracycline": "doxycycline", "Nitroimidazole": "metronidazole", "Opioid": "fentanyl", "NSAID": "ibuprofen",
		"Local anaesthetic": "lidocaine", "Benzodiazepine": "midazolam", "Heparin": "enoxaparin",
	} {
		for _, substance := range []string{class, class + "s"} {
			s := clinictest.New()
			s.Write(1, "P", "allergy", `{"substance":%q}`, substance)
			mentions(t, substance, []string{warnings(t, s, "drug_dose", `{"drug":%q}`, drug)}, "Allergic to "+substance)
			equal(t, substance+" and ketamine", warnings(t, s, "drug_dose", `{"drug":"ketamine"}`), "")
		}
	}
}

func TestADrugWithAVeryShortNameDrawsItsWarnings(t *testing.T) {
	for written, drug := range map[string]string{"XQ": "xq", "5-FU": "5 FU", "B6": "B6 50 mg", "latex, XQ": "XQ"} {
		s := clinictest.New()
		s.Write(1, "P", "allergy", `{"substance":%q}`, written)
		s.Write(1, "P", "drug_dose", `{"drug":%q}`, drug)
		got := []string{warnings(t, s, "drug_dose", `{"drug":%q}`, drug)}
		mentions(t, drug, got, "Allergic to "+written)
		mentions(t, drug, got, "was given")
		equal(t, "ketamine after "+drug, warnings(t, s, "drug_dose", `{"drug":"ketamine 5 mg"}`),
			"The allergy to “"+written+"” was not recognised. Check yourself that ketamine 5 mg is safe.")
		for _, other := range []string{"Xd", "ketamax 5 mg", "-"} {
			equal(t, other+" after "+drug, warnings(t, s, "drug_dose", `{"drug":%q}`, other),
				"“"+other+"” was not recognised, and this patient has allergies. Check them yourself.")
		}
	}
}

func TestADoseWarnsThatItsOrderWasStruck(t *testing.T) {
	s := clinictest.New()
	wrong := s.Write(1, "P", "drug_order", `{"drug":"morphine","dose":"50 mg","every_h":4}`)
	s.Write(1, "P", "correction", `{"target":%q}`, wrong)
	const want = "The order for morphine is no longer on this chart."
	mentions(t, "struck", []string{warnings(t, s, "drug_dose", `{"order":%q,"due":1}`, wrong)}, want)

	right := s.Write(1, "P", "drug_order", `{"drug":"morphine","dose":"5 mg","every_h":4}`)
	mentions(t, "replaced", []string{warnings(t, s, "drug_dose", `{"order":%q,"due":1}`, wrong)}, want)
	equal(t, "the new order", warnings(t, s, "drug_dose", `{"order":%q,"due":1}`, right), "")
}

func TestAFirstDoseWarnsThatItsOrderHasNotBegun(t *testing.T) {
	for start, early := range map[time.Duration]bool{20 * time.Hour: true, 20 * time.Minute: false, 0: false} {
		for _, every := range []int{0, 24} {
			s := clinictest.New()
			order := s.Write(1, "P", "drug_order", `{"drug":"enoxaparin","every_h":%d,"at":%d}`, every, s.Now.Add(start).UnixMilli())
			for _, given := range []time.Duration{0, 2 * time.Hour} { // the second is from paper, before the order was written up
				got := warnings(t, s, "drug_dose", `{"order":%q,"at":%d}`, order, ago(s, given))
				equal(t, start.String()+": "+got, strings.Contains(got, "This dose is early"), early)
			}
		}
	}
}

func TestAFHIRAllergyWarnsWhereverItNamesItsSubstance(t *testing.T) {
	for _, fields := range []string{
		`"code":{"coding":[{"code":"7980"},{"code":"764146007","display":"Penicillin"}]}`,
		`"code":{"coding":[{"code":"416098002"},{"display":"Drug allergy"}]},"note":"Penicillin"`,
		`"reaction":[{"substance":{"text":"Penicillin"}}]`,
		`"reaction":[{"substance":{"coding":[{"code":"7980"},{"display":"Penicillin"}]}}]`,
	} {
		s := clinictest.New()
		s.Write(0, "P", "allergy", `{"resourceType":"AllergyIntolerance",%s}`, fields)
		mentions(t, fields, []string{warnings(t, s, "drug_dose", `{"drug":"amoxicillin"}`)}, "Allergic to Penicillin")
		mentions(t, "its line", []string{english.Of(clinic.Describe(patient(t, s, "P").Timeline[0]))}, "Allergy: Penicillin")
	}
}

func TestADoseFromPaperIsNotEarlyForALaterOrder(t *testing.T) {
	for _, start := range []time.Duration{0, 3 * time.Hour} {
		s := clinictest.New()
		s.Write(1, "P", "drug_dose", `{"order":%q}`, s.Write(1, "P", "drug_order", `{"drug":"paracetamol"}`))
		s.Write(1, "P", "drug_order", `{"drug":"paracetamol","every_h":6,"at":%d}`, s.Now.Add(start).UnixMilli())
		equal(t, start.String(), warnings(t, s, "drug_dose", `{"drug":"paracetamol","at":%d}`, ago(s, 8*time.Hour)), "")
	}
}
