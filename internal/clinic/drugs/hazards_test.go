package drugs_test

import (
	"strings"
	"testing"
	"time"
)

func TestAnAllergyAgainstAnOpenOrderStaysUntilItIsCorrectedOrDecided(t *testing.T) {
	for _, c := range []struct{ kind, body, alerts string }{
		{"acknowledge", `{"alert":"ALERT","by":"Li"}`, "allergy"},
		{"acknowledge", `{"alert":"ALERT","decision":"go on"}`, "allergy"},
		{"allergy", `{"substance":"NKDA"}`, "allergy"},
		{"acknowledge", `{"alert":"ALERT","by":"Li","decision":"go on"}`, ""},
		{"correction", `{"target":"ALLERGY"}`, ""},
		{"drug_order", `{"stop":"ORDER"}`, ""},
	} {
		w := newWard(t)
		order := w.write("drug_order", `{"drug":"amoxicillin","every_h":8}`)
		allergy := w.write("allergy", `{"substance":"penicillin"}`)
		p := w.chart()
		w.expect("the marks", []any{p.Alerts[0].Hazard, p.Orders[0].Allergy, p.Due[0].Allergy}, []any{true, "penicillin", "penicillin"})
		w.write(c.kind, "%s", strings.NewReplacer("ALERT", p.Alerts[0].ID, "ALLERGY", allergy.String(), "ORDER", order.String()).Replace(c.body))
		w.expect(c.body, w.alerts(), c.alerts)
	}
}

func TestStoppingAnOrderDoesNotUndoADoseThatWasGivenDespiteAnAllergy(t *testing.T) {
	for allergyFirst, want := range map[bool]string{true: "allergy", false: ""} {
		w := newWard(t)
		if allergyFirst {
			w.write("allergy", `{"substance":"penicillin"}`)
		}
		order := w.write("drug_order", `{"drug":"amoxicillin","every_h":8}`)
		w.write("drug_dose", `{"order":%q}`, order)
		if !allergyFirst {
			w.write("allergy", `{"substance":"penicillin"}`)
		}
		w.expect("while it is open", w.alerts(), "allergy")
		w.write("drug_order", `{"stop":%q}`, order)
		w.expect("once it is stopped", w.alerts(), want)
	}
}

func TestADenialIsNoAllergy(t *testing.T) {
	for fields, denies := range map[string]bool{
		`"substance":"NKDA"`: true, `"substance":"N.K.D.A."`: true, `"code":{"coding":[{"display":"No known allergy"}]}`: true,
		`"substance":"unknown drug"`: false, `"substance":"none","reaction":"rash"`: false, `"substance":"NKDA, but latex"`: false,
	} {
		w := newWard(t)
		w.write("allergy", `{%s}`, fields)
		p := w.chart()
		w.expect(fields, []bool{len(p.Allergies) == 0, p.NoKnownAllergies}, []bool{denies, denies})
		w.write("allergy", "")
		w.expect(fields+", beside an allergy that is missing", w.chart().NoKnownAllergies, false)
	}
}

func TestAFormWarnsOfAShortNameOrSaysThatItDidNotKnowIt(t *testing.T) {
	w := newWard(t)
	w.warns("was not recognised, so it is not checked", "drug_order", `{"drug":"Fluclox"}`)
	w.write("allergy", `{"substance":"penicillin"}`)
	for drug, want := range map[string]string{"Amox": "Allergic to", "Pen V": "Allergic to", "Fluclox": "was not recognised", "ketamine": ""} {
		w.warns(want, "drug_order", `{"drug":%q}`, drug)
	}
}

func TestADecisionDoesNotCoverADoseThatItsOrdersStopDidNotKnowOf(t *testing.T) {
	for when, want := range map[string]string{"before the stop": "", "after the stop": "allergy", "unseen by the stop": "allergy"} {
		w := newWard(t)
		w.write("allergy", `{"substance":"penicillin"}`)
		order := w.write("drug_order", `{"drug":"amoxicillin","every_h":8}`)
		w.write("acknowledge", `{"alert":%q,"decision":"Decided","by":"A doctor"}`, w.chart().Alerts[0].ID)
		if when == "unseen by the stop" {
			w.Offline(1)
		}
		if when != "after the stop" {
			w.Write(2, "P", "drug_dose", `{"order":%q}`, order)
		}
		w.write("drug_order", `{"stop":%q}`, order)
		if when == "after the stop" {
			w.Write(2, "P", "drug_dose", `{"order":%q}`, order)
		}
		w.expect(when, w.alerts(), want)
	}
}

func TestAReasonForAnAllergenCoversOnlyItsOwnCourse(t *testing.T) {
	for _, timing := range []string{`"shape":"once"`, `"every_h":8,"end":"2026-03-01T12:00:00Z"`} {
		w := newWard(t)
		w.write("allergy", `{"substance":"penicillin"}`)
		order := w.answer("test dose", "drug_order", `{"drug":"amoxicillin","dose":"50 mg",%s}`, timing)
		w.write("drug_dose", `{"order":%q}`, order)
		w.expect(timing, w.alerts(), "")
		w.wait(48 * time.Hour)
		w.write("drug_dose", `{"order":%q,"dose":"1 g"}`, order)
		w.expect(timing+", two days later", w.alerts(), "allergy")
	}

	for _, ordered := range []bool{false, true} {
		w := newWard(t)
		w.write("allergy", `{"substance":"penicillin"}`)
		if ordered {
			w.write("drug_order", `{"drug":"amoxicillin"}`)
		}
		w.write("drug_dose", `{"drug":"amoxicillin"}`)
		hazard := w.chart().Alerts[0].ID
		w.write("drug_dose", `{"order":%q}`, w.answer("mild rash", "drug_order", `{"drug":"amoxicillin","every_h":8}`))
		w.expect("an earlier dose's hazard, after a course with a reason", w.alerts(), "allergy")
		w.write("acknowledge", `{"alert":%q,"by":"Li","decision":"no reaction"}`, hazard)
		w.expect("once it is decided", w.alerts(), "")
	}
}
