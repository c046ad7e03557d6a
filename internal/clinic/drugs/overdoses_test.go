package drugs_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/english"
)

// Writes that are made with write have passed no form, as those of the API and FHIR have not.
func wardWithMaximums(t *testing.T) *ward {
	w := newWard(t)
	w.table = "morphine | 10 mg | 0.2 mg/kg | 100 mg/day\nparacetamol | 4 g/day\n"
	return w
}

func TestAnOverdoseThatPassedNoFormIsAHazard(t *testing.T) {
	for name, test := range map[string]struct{ kind, body, want string }{
		"a dose":         {"drug_dose", `{"drug":"morphine","dose":"50 mg"}`, "50 mg is over the site's maximum of 10 mg."},
		"with its route": {"drug_dose", `{"drug":"Morphine inj","dose":"50 mg IV"}`, "50 mg is over"},
		"in tablets":     {"drug_dose", `{"drug":"morphine","dose":"3 x 10 mg"}`, "30 mg is over"},
		"an order":       {"drug_order", `{"drug":"morphine","dose":"50 mg"}`, "50 mg is over"},
		"an order's day": {"drug_order", `{"drug":"paracetamol","dose":"1 g","every_h":4}`, "6000 mg in 24 hours"},
		"an infusion":    {"drug_order", `{"drug":"morphine","rate":"20 mg/h"}`, "480 mg in 24 hours"},
		"FHIR": {"drug_dose", `{"resourceType":"MedicationAdministration","status":"completed","medicationCodeableConcept":{"text":"morphine"},` +
			`"dosage":{"dose":{"value":50,"unit":"mg"}}}`, "50 mg is over"},
	} {
		t.Run(name, func(t *testing.T) {
			w := wardWithMaximums(t)
			id := w.write(test.kind, "%s", test.body)
			alerts := w.chart().Alerts
			if len(alerts) != 1 || !alerts[0].Hazard || !strings.Contains(english.Of(alerts[0].Text), test.want) {
				t.Fatalf("the alerts are %+v, want a hazard with %q", alerts, test.want)
			}
			w.write("acknowledge", `{"alert":%q}`, alerts[0].ID)
			w.expect("acknowledged", w.alerts(), "overdose")
			w.write("correction", `{"target":%q}`, id)
			w.expect("corrected", w.alerts(), "")
		})
	}
}

func TestOneDecisionCoversAnOrderOverAMaximumAndItsDoses(t *testing.T) {
	w := wardWithMaximums(t)
	order := w.write("drug_order", `{"drug":"morphine","dose":"15 mg","every_h":6}`)
	w.write("drug_dose", `{"order":%q}`, order)
	w.expect("one hazard", w.alerts(), "overdose")
	w.write("acknowledge", `{"alert":%q,"decision":"tolerant","by":"Li"}`, w.chart().Alerts[0].ID)
	w.wait(6 * time.Hour)
	w.write("drug_dose", `{"order":%q}`, order)
	w.expect("decided", w.alerts(), "")
	w.wait(6 * time.Hour)
	w.write("drug_dose", `{"order":%q,"dose":"30 mg"}`, order)
	w.expect("more than was ordered", w.alerts(), "overdose")
}

func TestStoppingAnOrderEndsItsHazardOnlyIfNoDoseWasGiven(t *testing.T) {
	for given, want := range map[bool]string{false: "", true: "overdose"} {
		w := wardWithMaximums(t)
		order := w.write("drug_order", `{"drug":"morphine","dose":"15 mg","every_h":6}`)
		if given {
			w.write("drug_dose", `{"order":%q}`, order)
		}
		w.write("drug_order", `{"stop":%q}`, order)
		w.expect("stopped", w.alerts(), want)
	}
}

func TestAReasonOnAFormLeavesNoHazardOfOverdose(t *testing.T) {
	w := wardWithMaximums(t)
	w.write("vitals", `{"weight":60}`)
	order := w.answer("tolerant", "drug_order", `{"drug":"morphine","dose":"15 mg","every_h":6}`)
	w.write("drug_dose", `{"order":%q}`, order)
	w.answer("severe pain", "drug_dose", `{"drug":"morphine","dose":"20 mg","order":"none"}`)
	w.write("vitals", `{"weight":58}`)
	w.expect("alerts", w.alerts(), "")

	for range 4 {
		w.wait(4 * time.Hour)
		w.write("drug_dose", `{"drug":"paracetamol","dose":"1 g"}`)
	}
	w.answer("from paper", "drug_dose", `{"drug":"paracetamol","dose":"1 g","at":%d}`, w.in(-14*time.Hour))
	w.expect("a dose from paper that the form added up", w.alerts(), "")
}

func TestDosesThatAddUpToOverADailyMaximumAreAHazard(t *testing.T) {
	w := wardWithMaximums(t)
	for _, late := range []int{50, 0, 20, 0, 0, 45, 0, 0, 0, 0} {
		w.write("drug_dose", `{"drug":"paracetamol","dose":"1 g","at":%d}`, w.in(time.Duration(late)*time.Minute-time.Hour))
		w.wait(6 * time.Hour)
	}
	w.expect("a fixed round, with some doses late", w.alerts(), "")
	w.write("drug_dose", `{"drug":"Panadol","dose":"2 g"}`)
	w.expect("a fifth gram", w.alerts(), "overdose")

	w = newWard(t)
	order := w.write("drug_order", `{"drug":"tramadol","dose":"100 mg","prn":true,"max_daily":"200 mg"}`)
	for _, want := range []string{"", "", "overdose"} {
		w.write("drug_dose", `{"order":%q}`, order)
		w.expect("the order's own maximum", w.alerts(), want)
		w.wait(5 * time.Hour)
	}
}

func TestAWeightShowsAnEarlierDoseToHaveBeenAnOverdose(t *testing.T) {
	w := wardWithMaximums(t)
	w.write("drug_dose", `{"drug":"morphine","dose":"4 mg"}`)
	for _, step := range []struct{ kg, want string }{{"10", "overdose"}, {"20", "overdose"}} {
		w.wait(time.Minute)
		w.write("vitals", `{"weight":%s}`, step.kg)
		w.expect(step.kg+" kg", w.alerts(), step.want)
	}
	w.write("discharge", `{"outcome":"home"}`)
	w.wait(48 * time.Hour)
	w.write("register", `{"admit":true,"ward":"A"}`)
	w.write("vitals", `{"weight":10}`)
	w.expect("in a later stay", w.alerts(), "")
}

func TestAnInfusionIsHeldToADailyMaximum(t *testing.T) {
	w := wardWithMaximums(t)
	w.finds("note limit.infusion", "drug_order", `{"drug":"morphine","rate":"2 mg/h"}`)
	w.finds("note limit.infusion, note limit.unchecked", "drug_order", `{"drug":"paracetamol","dose":"1 g","rate":"4 g/h"}`)
	w.warns("This makes 120 mg in 24 hours", "drug_order", `{"drug":"morphine","rate":"5 mg/h"}`)
	order := w.write("drug_order", `{"drug":"morphine","rate":"2 mg/h"}`)
	w.write("drug_dose", `{"order":%q}`, order)
	w.expect("as ordered", w.alerts(), "")
	w.warns("This makes 480 mg in 24 hours", "drug_dose", `{"order":%q,"rate":"20 mg/h"}`, order)
	w.write("drug_dose", `{"order":%q,"rate":"20 mg/h"}`, order)
	w.expect("turned up", w.alerts(), "overdose")
}

func TestADoseIsHeldToTheWeightOfItsTime(t *testing.T) {
	w := wardWithMaximums(t)
	w.write("vitals", `{"weight":25}`)
	order := w.write("drug_order", `{"drug":"morphine","dose":"0.2 mg/kg","every_h":6}`)
	for range 3 {
		w.write("drug_dose", `{"order":%q,"dose":"5 mg"}`, order)
		w.wait(6 * time.Hour)
	}
	w.write("vitals", `{"weight":18}`)
	w.expect("once an estimate gives way to the scales", w.alerts(), "")
	w.write("drug_dose", `{"order":%q,"dose":"5 mg"}`, order)
	w.expect("the same amount after that", w.alerts(), "overdose")

	w = wardWithMaximums(t)
	w.write("vitals", `{"weight":3}`)
	order = w.write("drug_order", `{"drug":"morphine","dose":"0.6 mg","every_h":6}`)
	w.write("vitals", `{"weight":2.7}`)
	w.write("drug_dose", `{"order":%q}`, order)
	w.expect("a newborn who has lost a tenth", w.alerts(), "")
}

func TestAnOrdersReasonStillCoversItsDosesAfterANewWeightOrACorrection(t *testing.T) {
	for _, dose := range []string{"0.4 mg/kg", "8 mg"} {
		w := wardWithMaximums(t)
		w.write("vitals", `{"weight":20}`)
		order := w.answer("tolerant", "drug_order", `{"drug":"morphine","dose":%q,"every_h":6}`, dose)
		for _, kg := range []float64{20, 19.5, 19} {
			w.write("vitals", `{"weight":%v}`, kg)
			w.write("drug_dose", `{"order":%q,"dose":"8 mg"}`, order)
			w.wait(6 * time.Hour)
		}
		w.expect(dose+" at lower weights", w.alerts(), "")
		w.write("correction", `{"target":%q}`, order)
		w.expect(dose+" once the order is corrected", w.alerts(), "")
	}
}

func TestASummaryThatHasDroppedAnOrderRaisesNoHazardForItsDose(t *testing.T) {
	w := wardWithMaximums(t)
	order := w.answer("tolerant", "drug_order", `{"drug":"morphine","dose":"15 mg","every_h":6}`)
	w.write("drug_dose", `{"order":%q,"drug":"morphine","dose":"15 mg"}`, order)
	w.write("drug_order", `{"stop":%q}`, order)
	var kept []event.Entry
	for i, keep := range (clinic.Care{}).Keep(clinictest.Entity("P"), w.Entries, 0) {
		if keep {
			kept = append(kept, w.Entries[i])
		}
	}
	phone := clinic.Site{Drugs: w.table, InBrief: func(event.Entity) bool { return true }, Read: func(event.Entity) ([]event.Entry, error) { return kept, nil }}
	p, err := phone.Patient("P")
	if err != nil || len(p.Orders) != 0 || len(p.Doses) != 1 || len(p.Alerts) != 0 {
		t.Errorf("the summary is %+v (%v)", p, err)
	}
}

func TestAnInfusionAndOtherDosesAreAddedUp(t *testing.T) {
	w := wardWithMaximums(t)
	w.write("drug_dose", `{"order":%q}`, w.write("drug_order", `{"drug":"morphine","rate":"4 mg/h"}`))
	for range 4 {
		w.wait(5 * time.Hour)
		w.write("drug_dose", `{"drug":"morphine","dose":"10 mg","order":"none"}`)
	}
	if !strings.Contains(w.alerts(), "overdose") {
		t.Errorf("120 mg in 20 hours gives the alerts %q", w.alerts())
	}
}

func TestAReasonCoversNoFarGreaterExcessNorADoseAfterAStop(t *testing.T) {
	for name, play := range map[string]func(*ward){
		"at a mistyped weight": func(w *ward) {
			typo := w.write("vitals", `{"weight":40}`)
			w.answer("tolerant", "drug_order", `{"drug":"morphine","dose":"9 mg","every_h":6}`)
			w.expect("with the reason", w.alerts(), "")
			w.write("correction", `{"target":%q}`, typo)
			w.write("vitals", `{"weight":4}`)
		},
		"before any weight": func(w *ward) {
			w.answer("tolerant", "drug_order", `{"drug":"morphine","dose":"12 mg","every_h":6}`)
			w.expect("with the reason", w.alerts(), "")
			w.write("vitals", `{"weight":8}`)
		},
		"after a stop": func(w *ward) {
			w.write("vitals", `{"weight":80}`)
			order := w.answer("tolerant", "drug_order", `{"drug":"morphine","dose":"15 mg","every_h":6}`)
			w.write("drug_dose", `{"order":%q}`, order)
			w.write("drug_order", `{"stop":%q}`, order)
			w.expect("with the reason", w.alerts(), "")
			w.wait(8 * time.Hour)
			w.write("drug_dose", `{"order":%q}`, order)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := wardWithMaximums(t)
			if play(w); !strings.Contains(w.alerts(), "overdose") {
				t.Errorf("the alerts are %q", w.alerts())
			}
		})
	}
}

func TestTheHazardOfOverdoseIsRightAtItsEdges(t *testing.T) {
	for name, test := range map[string]struct {
		play func(*ward)
		want bool
	}{
		"a dose after its order was corrected": {func(w *ward) {
			order := w.answer("tolerant", "drug_order", `{"drug":"morphine","dose":"50 mg"}`)
			w.write("correction", `{"target":%q}`, order)
			w.wait(2 * time.Hour)
			w.write("drug_dose", `{"order":%q,"drug":"morphine","dose":"50 mg"}`, order)
		}, true},
		"an order after an unlikely weight": {func(w *ward) {
			w.write("vitals", `{"weight":4}`)
			w.write("drug_order", `{"drug":"morphine","dose":"8 mg","every_h":6}`)
			w.write("vitals", `{"weight":1000}`)
		}, true},
		"a stopped order whose dose was cut for a new weight": {func(w *ward) {
			w.write("vitals", `{"weight":25}`)
			order := w.write("drug_order", `{"drug":"morphine","dose":"5 mg","every_h":6}`)
			w.wait(time.Hour)
			w.write("vitals", `{"weight":20}`)
			w.write("drug_dose", `{"order":%q,"dose":"4 mg"}`, order)
			w.write("drug_order", `{"stop":%q}`, order)
		}, false},
		"a stopped order that was given in full after a new weight": {func(w *ward) {
			w.write("vitals", `{"weight":25}`)
			order := w.write("drug_order", `{"drug":"morphine","dose":"5 mg","every_h":6}`)
			w.write("vitals", `{"weight":20}`)
			w.write("drug_dose", `{"order":%q}`, order)
			w.wait(6 * time.Hour)
			w.write("drug_dose", `{"order":%q,"dose":"4 mg"}`, order)
			w.write("drug_order", `{"stop":%q}`, order)
		}, true},
		"a dose before many weights": {func(w *ward) {
			w.write("vitals", `{"weight":4}`)
			w.write("drug_dose", `{"drug":"morphine","dose":"8 mg"}`)
			for range 100 {
				w.wait(time.Hour)
				w.write("vitals", `{"weight":4.1}`)
				w.write("vitals", `{"pulse":130}`)
			}
			keep := clinic.Care{}.Keep(clinictest.Entity("P"), w.Entries, 10)
			for i := len(keep) - 1; i >= 0; i-- { // as on a phone of the ward
				if !keep[i] {
					w.Entries = slices.Delete(w.Entries, i, i+1)
				}
			}
		}, true},
		"a dose dated just before a higher weight": {func(w *ward) {
			w.write("vitals", `{"weight":15}`)
			w.wait(time.Hour)
			w.write("vitals", `{"weight":25}`)
			w.answer("", "drug_dose", `{"drug":"morphine","dose":"5 mg","at":%d}`, w.in(-10*time.Minute))
		}, false},
		"a dose from paper, weeks before a higher weight": {func(w *ward) {
			w.write("vitals", `{"weight":2}`)
			w.wait(40 * 24 * time.Hour)
			w.write("vitals", `{"weight":3}`)
			w.write("drug_dose", `{"drug":"morphine","dose":"0.6 mg","at":%d}`, w.in(-39*24*time.Hour))
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			w := wardWithMaximums(t)
			test.play(w)
			if strings.Contains(w.alerts(), "overdose") != test.want {
				t.Errorf("the alerts are %q", w.alerts())
			}
		})
	}
}

func TestADecisionCoversNoFarGreaterExcess(t *testing.T) {
	for _, kind := range []string{"drug_order", "drug_dose"} {
		w := wardWithMaximums(t)
		w.write(kind, `{"drug":"morphine","dose":"15 mg"}`)
		decide := func(alert string) { w.write("acknowledge", `{"alert":%q,"decision":"tolerant","by":"Li"}`, alert) }
		first := w.chart().Alerts[0].ID
		decide(first)
		weight := w.write("vitals", `{"weight":48}`)
		w.expect(kind+" at a weight that makes it little worse", []string{w.alerts(), w.chart().Alerts[0].ID}, []string{"", first})
		w.write("correction", `{"target":%q}`, weight)
		w.write("vitals", `{"weight":6}`)
		decide(first)
		w.expect(kind+" at a baby's weight", w.alerts(), "overdose")
		decide(w.chart().Alerts[0].ID)
		w.expect(kind+" decided again", w.alerts(), "")
	}
}

func TestAnOrdersReasonCoversOnlyTheDosesThatItAskedFor(t *testing.T) {
	const dose = `{"order":%q}`
	for name, order := range map[string]func(*ward) event.ID{
		"past its end": func(w *ward) event.ID {
			return w.answer("tolerant", "drug_order", `{"drug":"morphine","dose":"15 mg","every_h":6,"end":%d}`, w.in(time.Hour))
		},
		"for one dose": func(w *ward) event.ID {
			return w.answer("tolerant", "drug_order", `{"drug":"morphine","dose":"15 mg"}`)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := wardWithMaximums(t)
			w.write("vitals", `{"weight":80}`)
			id := order(w)
			w.wait(2 * time.Hour)
			w.write("drug_dose", dose, id)
			w.expect("its last dose, a little late", w.alerts(), "")
			w.wait(24 * time.Hour)
			w.answer("still in pain", "drug_dose", dose, id)
			w.expect("another by the form, which asks again", w.alerts(), "")
			w.wait(24 * time.Hour)
			w.write("drug_dose", dose, id)
			w.expect("another by the API", w.alerts(), "overdose")
		})
	}

	w := wardWithMaximums(t)
	order := w.answer("tolerant", "drug_order", `{"drug":"morphine","dose":"15 mg","every_h":6}`)
	w.wait(6 * time.Hour)
	w.write("drug_dose", dose, order)
	w.write("drug_order", `{"stop":%q,"at":%d}`, order, w.in(-2*time.Hour))
	w.expect("a dose before a stop that is dated back", w.alerts(), "")
}
