package drugs_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/clinic/finding"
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
	if !stops {
		t.Errorf("the form for a fifth gram finds %v", found)
	}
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
	if w.alerts() != "" {
		t.Errorf("the alerts are %q", w.alerts())
	}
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
	if !strings.Contains(w.alerts(), "overdose") {
		t.Errorf("six bags of 1 g in 17 hours raise nothing")
	}
}

func TestABolusUnderAnInfusionIsNotTakenForItsBag(t *testing.T) {
	w := wardWithDailyMaximums(t)
	order := w.infuse(`{"drug":"morphine","rate":"4.16 mg/h"}`)
	w.wait(time.Hour)
	w.write("drug_dose", `{"order":%q,"dose":"2 mg"}`, order)
	w.wait(22 * time.Hour)
	found := w.check("drug_dose", `{"drug":"morphine","dose":"10 mg","order":"none"}`)
	if len(found) == 0 || found[0].Level != finding.LevelDanger {
		t.Errorf("the form finds nothing in 10 mg more, after 23 hours at 4.16 mg/h")
	}
}

func TestFourBagsADayThatEndEarlyRaiseNothing(t *testing.T) {
	w := wardWithDailyMaximums(t)
	order := w.write("drug_order", `{"drug":"paracetamol","dose":"1 g","rate":"4 g/h"}`)
	for range 9 {
		w.finds("note limit.unchecked", "drug_dose", `{"order":%q,"rate":"4 g/h"}`, order)
		w.write("drug_dose", `{"order":%q,"rate":"4 g/h"}`, order)
		w.wait(13 * time.Minute)
		w.write("drug_dose", `{"order":%q,"given":false,"reason":"bag finished"}`, order)
		w.wait(345 * time.Minute)
	}
	w.expect("alerts", w.alerts(), "")
}

func TestANextSyringeAtAnotherRateCountsOrIsAskedAbout(t *testing.T) {
	for early, want := range map[time.Duration]string{
		15 * time.Minute: "danger limit.overDaily, question limit.unusual",
		2 * time.Hour:    "question limit.unusual, question limit.notComparable",
	} {
		w := wardWithDailyMaximums(t)
		order := w.infuse(`{"drug":"morphine","dose":"40 mg","rate":"4 mg/h"}`)
		w.wait(10*time.Hour - early)
		w.write("drug_dose", `{"order":%q,"rate":"4.1 mg/h"}`, order)
		w.wait(10 * time.Hour)
		w.finds(want, "drug_dose", `{"drug":"morphine","dose":"30 mg","order":"none"}`)
	}
}

func TestAnAmountUnderAnInfusionIsABolusOnlyIfTooSmallForABag(t *testing.T) {
	for _, test := range []struct {
		amount string
		times  int
		want   string
	}{{"10 mg", 4, ""}, {"10 mg", 6, "overdose"}, {"60 mg", 1, ""}} {
		w := wardWithDailyMaximums(t)
		order := w.infuse(`{"drug":"morphine","rate":"2 mg/h"}`)
		for range test.times {
			w.wait(2 * time.Hour)
			w.write("drug_dose", `{"order":%q,"dose":%q}`, order, test.amount)
		}
		w.expect(test.amount, w.alerts(), test.want)
	}
}

func TestADecisionOnAnAllergenStillCoversADoseOnceItsOrderIsSentAgain(t *testing.T) {
	const request = `{"resourceType":"MedicationRequest","id":"r1","status":"active","intent":"order","medicationCodeableConcept":{"text":"amoxicillin"},` +
		`"dosageInstruction":[{"timing":{"repeat":{"frequency":1,"period":8,"periodUnit":"h"}}}]}`
	w := newWard(t)
	w.write("allergy", `{"substance":"penicillin"}`)
	for range 2 {
		order := w.write("drug_order", request)
		for _, alert := range w.chart().Alerts {
			if slices.Contains(alert.Events, order) {
				w.write("acknowledge", `{"alert":%q,"by":"Li","decision":"go on"}`, alert.ID)
			}
		}
		w.expect("once the order is decided", w.alerts(), "")
		w.write("drug_dose", `{"order":%q}`, order)
		w.expect("after a dose", w.alerts(), "")
		w.wait(8 * time.Hour)
	}
}
