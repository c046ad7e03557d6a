package drugs_test

import (
	"slices"
	"testing"
	"time"

	"lifeboat/internal/clinic/finding"
	"lifeboat/internal/harness/knownbug"
)

func TestAnInfusionInMillilitresDoesNotHideThatOtherDosesPassTheMaximum(t *testing.T) {
	const dose = `{"order":%q,"dose":"1 g"}`
	w := wardWithDailyMaximums(t)
	w.infuse(`{"drug":"paracetamol","dose":"1 g","rate":"400 ml/h"}`)
	w.wait(72 * time.Hour)
	order := w.write("drug_order", `{"drug":"paracetamol","dose":"1 g","shape":"as_needed"}`)
	for range 4 {
		w.answer("", "drug_dose", dose, order)
		w.wait(5 * time.Hour)
	}
	found := w.check("drug_dose", dose, order)
	stops := slices.ContainsFunc(found, func(f finding.Finding) bool { return f.Level == finding.LevelDanger })
	knownbug.Expect(t, "N4640", stops, "the form for a fifth gram finds %v", found)
}

func TestAReasonForAnAllergenStillCoversADoseFromBeforeItsOrderWasCorrected(t *testing.T) {
	w := newWard(t)
	w.write("allergy", `{"substance":"penicillin"}`)
	first := w.answer("mild rash", "drug_order", `{"drug":"amoxicillin","dose":"1 g","every_h":8}`)
	w.write("drug_dose", `{"order":%q}`, first)
	w.expect("under the first order", w.alerts(), "")
	w.wait(8 * time.Hour)
	w.write("correction", `{"target":%q}`, first)
	w.write("drug_dose", `{"order":%q}`, w.answer("mild rash", "drug_order", `{"drug":"amoxicillin","dose":"1 g","every_h":6}`))
	knownbug.Expect(t, "N4641", w.alerts() == "", "the alerts are %q", w.alerts())
}

func TestABagThatEndsAMinuteEarlyDoesNotHideTheNext(t *testing.T) {
	w := wardWithDailyMaximums(t)
	order := w.write("drug_order", `{"drug":"paracetamol","dose":"1 g","rate":"4 g/h"}`)
	for range 6 {
		w.write("drug_dose", `{"order":%q,"rate":"4 g/h"}`, order)
		w.wait(13 * time.Minute) // and the write's own minute
		w.write("drug_dose", `{"order":%q,"given":false,"reason":"bag finished"}`, order)
		w.wait(3 * time.Hour)
	}
	knownbug.Expect(t, "N4642", w.alerts() != "", "six bags of 1 g in 17 hours raise nothing")
}

func TestABolusUnderAnInfusionIsNotTakenForItsBag(t *testing.T) {
	w := wardWithDailyMaximums(t)
	order := w.infuse(`{"drug":"morphine","rate":"4.16 mg/h"}`)
	w.wait(time.Hour)
	w.write("drug_dose", `{"order":%q,"dose":"2 mg"}`, order)
	w.wait(22 * time.Hour)
	found := w.check("drug_dose", `{"drug":"morphine","dose":"10 mg","order":"none"}`)
	knownbug.Expect(t, "N4643", len(found) > 0, "the form finds nothing in 10 mg more, after 23 hours at 4.16 mg/h")
}
