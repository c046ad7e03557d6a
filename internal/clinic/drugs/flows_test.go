package drugs_test

import (
	"testing"
	"time"

	"lifeboat/internal/model/event"
)

const bolus = `{"drug":"morphine","dose":"10 mg","order":"none"}`

func wardWithDailyMaximums(t *testing.T) *ward {
	w := newWard(t)
	w.table = "morphine | 100 mg/day\nparacetamol | 4 g/day\n"
	return w
}

// infuse orders an infusion, and starts it.
func (w *ward) infuse(order string) event.ID {
	id := w.write("drug_order", "%s", order)
	w.write("drug_dose", `{"order":%q}`, id)
	return id
}

func TestABolusIsAddedToWhatAnInfusionRunsIn(t *testing.T) {
	const running = `{"drug":"morphine","rate":"4.16 mg/h"}`
	for name, test := range map[string]struct {
		order string
		then  func(*ward, event.ID)
		want  string
	}{
		"running":           {running, nil, "danger limit.overDaily"},
		"by weight":         {`{"drug":"morphine","rate":"83 mcg/kg/h"}`, nil, "danger limit.overDaily"},
		"slower":            {`{"drug":"morphine","rate":"3 mg/h"}`, nil, ""},
		"with a small bag":  {`{"drug":"morphine","rate":"4.16 mg/h","dose":"50 mg"}`, nil, ""},
		"stopped":           {running, func(w *ward, o event.ID) { w.write("drug_order", `{"stop":%q}`, o) }, "danger warning.orderStopped"},
		"paused":            {running, func(w *ward, o event.ID) { w.write("drug_dose", `{"order":%q,"given":false}`, o) }, ""},
		"turned down":       {running, func(w *ward, o event.ID) { w.write("drug_dose", `{"order":%q,"rate":"1 mg/h"}`, o) }, ""},
		"running for days":  {running, func(w *ward, _ event.ID) { w.wait(72 * time.Hour) }, "danger limit.overDaily"},
		"in ml for days":    {`{"drug":"morphine","rate":"2 ml/h"}`, func(w *ward, _ event.ID) { w.wait(72 * time.Hour) }, "question limit.notComparable"},
		"at a rate to vary": {`{"drug":"morphine","rate":"1-4.16 mg/h"}`, nil, "question limit.notComparable"},
	} {
		t.Run(name, func(t *testing.T) {
			w := wardWithDailyMaximums(t)
			w.write("vitals", `{"weight":50}`)
			order := w.infuse(test.order)
			w.wait(10 * time.Hour)
			if test.then != nil {
				test.then(w, order)
			}
			w.wait(5 * time.Hour)
			w.finds(test.want, "drug_dose", bolus)
			w.expect("before the bolus", w.alerts(), "")
			w.write("drug_dose", bolus)
			w.expect("a hazard after it", w.alerts() == "overdose", test.want == "danger limit.overDaily")
		})
	}
}

func TestAnInfusionsBagsAreAddedUp(t *testing.T) {
	const next = `{"order":%q,"rate":"4 g/h"}`
	w := wardWithDailyMaximums(t)
	order := w.infuse(`{"drug":"paracetamol","dose":"1 g","rate":"4 g/h"}`)
	for range 9 {
		w.wait(6 * time.Hour)
		w.finds("note limit.unchecked", "drug_dose", next, order)
		w.write("drug_dose", next, order)
		w.write("drug_dose", next, order) // a minute later, so of the same bag
		w.wait(-2 * time.Minute)
	}
	w.expect("four bags a day", w.alerts(), "")
	w.wait(2 * time.Hour)
	w.warns("This makes 5000 mg in 24 hours", "drug_dose", next, order)
	w.write("drug_dose", next, order)
	w.expect("a fifth", w.alerts(), "overdose")
}

func TestAChangeOfRateIsNoNewBag(t *testing.T) {
	w := wardWithDailyMaximums(t)
	order := w.infuse(`{"drug":"morphine","dose":"90 mg","rate":"6 mg/h"}`)
	for _, rate := range []string{"7 mg/h", "8 mg/h", "6 mg/h"} {
		w.wait(4 * time.Hour)
		w.write("drug_dose", `{"order":%q,"dose":"90 mg","rate":%q}`, order, rate)
	}
	w.wait(5 * time.Hour)
	w.finds("question limit.notComparable", "drug_dose", bolus) // with an hour of the bag left, the last change may have been a new one
	w.write("drug_dose", bolus)
	w.expect("alerts", w.alerts(), "")

	w = wardWithDailyMaximums(t)
	order = w.infuse(`{"drug":"morphine","dose":"90 mg","rate":"6 mg/h"}`)
	for _, rate := range []string{"7 mg/h", "8 mg/h", "6 mg/h"} {
		w.wait(2 * time.Hour)
		w.write("drug_dose", `{"order":%q,"dose":"90 mg","rate":%q}`, order, rate)
	}
	w.wait(11 * time.Hour)
	w.finds("", "drug_dose", bolus)
	w.write("drug_dose", bolus)
	w.expect("alerts after early changes", w.alerts(), "")
}

func TestStartingAnInfusionIsAddedToEarlierDoses(t *testing.T) {
	w := wardWithDailyMaximums(t)
	for range 4 {
		w.write("drug_dose", bolus)
	}
	order := w.write("drug_order", `{"drug":"morphine","rate":"4 mg/h"}`)
	w.warns("This makes 135.6 mg in 24 hours", "drug_dose", `{"order":%q}`, order)
	start := w.answer("burns", "drug_dose", `{"order":%q}`, order)
	w.expect("with a reason", w.alerts(), "")
	w.write("correction", `{"target":%q}`, start)
	w.write("drug_dose", `{"order":%q}`, order)
	w.expect("with none", w.alerts(), "overdose")
	w.wait(2 * time.Hour)
	w.write("drug_order", `{"stop":%q}`, order)
	w.expect("stopped in time", w.alerts(), "")
}

func TestAnInfusionThatFHIRSendsAgainCountsOnce(t *testing.T) {
	const request = `{"resourceType":"MedicationRequest","id":"r1","status":"active","intent":"order","medicationCodeableConcept":{"text":"morphine"},` +
		`"dosageInstruction":[{"doseAndRate":[{"rateQuantity":{"value":3,"unit":"mg/h"}}]}]}`
	w := wardWithDailyMaximums(t)
	w.infuse(request)
	for range 3 {
		w.wait(8 * time.Hour)
		w.write("drug_order", request)
	}
	w.finds("", "drug_dose", bolus)
	w.warns("This makes 102 mg in 24 hours", "drug_dose", `{"drug":"morphine","dose":"30 mg","order":"none"}`)
	w.write("drug_dose", bolus)
	w.expect("alerts", w.alerts(), "")
}
