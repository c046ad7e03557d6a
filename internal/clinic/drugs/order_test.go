package drugs_test

import (
	"fmt"
	"testing"
	"time"

	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/english"
)

func TestAnOrdersShapeIsReadFromAnyOfItsForms(t *testing.T) {
	const everyFour = `"timing":{"repeat":{"frequency":6,"period":1,"periodUnit":"d"}}`
	fhir := func(dosage string) string {
		return `"resourceType":"MedicationRequest","dosageInstruction":[{` + dosage + `}]`
	}
	for _, c := range []struct{ fields, want string }{
		{`"dose":"5 mg"`, "once, yes: x 5 mg once"},
		{`"every_h":4`, "scheduled, yes: x every 4 h"},
		{`"every_h":8,"rate":"100 ml/h"`, "scheduled, yes: x at 100 ml/h every 8 h"},
		{`"dose":"5 mg PRN","every_h":4`, "as_needed, no: x 5 mg PRN as needed, at least 4 h apart"},
		{`"dose":"100 ml/hr"`, "infusion, yes: x 100 ml/hr"},
		{`"every_h":"q8h"`, "unknown, unknown: x"},
		{`"shape":"scheduled"`, "unknown, unknown: x"},
		{`"shape":"sliding"`, "unknown, unknown: x"},
		{`"shape":"once","every_h":4`, "unknown, unknown: x every 4 h"},
		{`"every_h":4,"end":"Friday"`, "unknown, unknown: x every 4 h"},
		{`"every_h":4,"end":"2020-01-01"`, "unknown, unknown: x every 4 h"},
		{fhir(everyFour), "scheduled, yes: x every 4 h"},
		{fhir(everyFour + `,"asNeededCodeableConcept":{"text":"pain"}`), "as_needed, no: x as needed for pain, at least 4 h apart"},
		{fhir(`"doseAndRate":[{"rateQuantity":{"value":2,"unit":"mg/h"}}]`), "infusion, yes: x at 2 mg/h"},
		{fhir(`"timing":{"repeat":{"period":1,"periodUnit":"d","dayOfWeek":["mon"]}}`), "unknown, unknown: x"},
	} {
		w := newWard(t)
		w.write("drug_order", `{"drug":"x",%s}`, c.fields)
		o := w.chart().Orders[0]
		w.expect(c.fields, o.Shape+", "+o.DueState+": "+english.Of(o.Text), c.want)
		w.expect(c.fields+" is open, and raised if unread", []bool{o.Open(), w.alerts() == "unfiled"}, []bool{true, o.Shape == drugs.UnknownShape})
	}
}

func TestAnAsNeededOrderIsNeverDueAndKeepsToItsLimits(t *testing.T) {
	w := newWard(t)
	order := w.write("drug_order", `{"drug":"morphine","shape":"as_needed","dose":"5 mg","min_every_h":2,"max_daily":"12 mg"}`)
	w.warns("", "drug_dose", `{"order":%q}`, order)
	first, allowed := w.Now, w.in(2*time.Hour)
	w.write("drug_dose", `{"order":%q}`, order)
	w.expect("after one dose", []any{len(w.chart().Due), w.chart().Orders[0].NotBefore}, []any{0, allowed})
	w.wait(110 * time.Minute)
	w.warns("This dose is early", "drug_dose", `{"order":%q}`, order)
	w.write("drug_dose", `{"drug":"Oramorph","dose":"3000 mcg","order":"none"}`)
	w.wait(5 * time.Hour)
	w.warns("This makes 13 mg in 24 hours. That is over the order's maximum of 12 mg.", "drug_dose", `{"order":%q}`, order)
	w.expect("the next whole dose", w.chart().Orders[0].NotBefore, first.Add(24*time.Hour).UnixMilli())
	w.Now = first.Add(24 * time.Hour)
	w.warns("", "drug_dose", `{"order":%q}`, order)
	w.warns("13 mg in 24 hours", "drug_dose", `{"order":%q,"at":%d}`, order, w.in(-18*time.Hour))
	w.write("drug_dose", `{"order":%q,"dose":"1 ampoule"}`, order)
	w.warns("not checked against the order's maximum", "drug_dose", `{"order":%q}`, order)
}

func TestAnInfusionStaysOnTheListUntilItIsStopped(t *testing.T) {
	w := newWard(t)
	order := w.write("drug_order", `{"drug":"heparin","shape":"infusion","rate":"1000 units/h"}`)
	for _, step := range []struct{ kind, body, want string }{
		{"note", `{"about":%q}`, "true 1 []"},
		{"drug_dose", `{"order":%q}`, "true 0 [heparin 1000 units/h]"},
		{"drug_dose", `{"order":%q,"rate":"800 units/h"}`, "true 0 [heparin 800 units/h]"},
		{"drug_dose", `{"order":%q,"given":false}`, "true 0 []"},
		{"drug_dose", `{"order":%q,"rate":"500 units/h"}`, "true 0 [heparin 500 units/h]"},
		{"drug_order", `{"stop":%q}`, "false 0 []"},
	} {
		w.write(step.kind, step.body, order)
		p := w.chart()
		w.expect(step.body, fmt.Sprint(p.Orders[0].Open(), len(p.Due), p.Running), step.want)
	}
}

func TestACourseRunsUntilItsEndOrAStopThatIsDatedAhead(t *testing.T) {
	for _, byStop := range []bool{false, true} {
		w := newWard(t)
		end := w.in(24 * time.Hour)
		var order event.ID
		if byStop {
			order = w.write("drug_order", `{"drug":"cefazolin","every_h":8}`)
			w.write("drug_order", `{"stop":%q,"at":%d}`, order, end)
		} else {
			order = w.write("drug_order", `{"drug":"cefazolin","every_h":8,"end":%d}`, end)
		}
		for range 3 {
			o := w.chart().Orders[0]
			w.expect("while a dose is left", []any{o.DueState, o.EndsAt, o.Current(end + 1)}, []any{drugs.DueYes, end, true})
			w.write("drug_dose", `{"order":%q}`, order)
			w.wait(8 * time.Hour)
		}
		w.expect("after the last", []any{w.chart().Orders[0].Completed, len(w.chart().Due)}, []any{true, 0})
		w.warns("The order for cefazolin ended at", "drug_dose", `{"order":%q}`, order)
	}
}

func TestAnEndThatIsADateIncludesThatDay(t *testing.T) {
	w := newWard(t)
	w.write("drug_order", `{"drug":"cefazolin","every_h":8,"end":"2026-03-01"}`)
	w.expect("the end", w.chart().Orders[0].EndsAt, time.Date(2026, time.March, 2, 0, 0, 0, 0, time.UTC).UnixMilli())
}

func TestNothingIsDueForAPatientWhoHasLeft(t *testing.T) {
	w := newWard(t)
	w.write("drug_order", `{"drug":"morphine","every_h":4}`)
	discharge := w.write("discharge", `{"outcome":"home"}`)
	o := w.chart().Orders[0]
	w.expect("the order", []any{o.DueState, o.DueAt, o.LapsedAt(discharge)}, []any{drugs.DueNo, int64(0), true})
}

func TestNothingIsKnownToBeDueInAnOutageOrARebuild(t *testing.T) {
	for why, doubt := range map[string]record.Doubt{drugs.WhyOffline: {Offline: true}, drugs.WhyRebuilding: {Rebuilding: true}} {
		w := newWard(t)
		at := w.in(0)
		order := w.write("drug_order", `{"drug":"morphine","every_h":4}`)
		before := w.chart()
		w.doubt = doubt
		p := w.chart()
		w.expect(why, p.Brief, drugs.Brief{DueUnknown: []drugs.Due{{Drug: "morphine", At: at, Why: why, After: at, Undosed: true, Order: order, Slot: 1}}})
		w.expect("a stored row", before.Doubted(doubt), p.Brief)
		w.expect("stored orders", drugs.Doubted(before.Orders, doubt), p.Orders)
		w.expect("what was stored", []any{len(before.Due), before.Orders[0].DueState}, []any{1, drugs.DueYes})
	}
}

func TestADoseThatIsWithheldBeforehandInAnOutageLeavesTheEarlierOneDue(t *testing.T) {
	w := newWard(t)
	order := w.write("drug_order", `{"drug":"ampicillin","every_h":6}`)
	next, withheld := w.in(6*time.Hour), w.in(12*time.Hour)
	w.write("drug_dose", `{"order":%q}`, order)
	w.write("drug_dose", `{"order":%q,"given":false,"at":%d}`, order, withheld)
	w.Entries[len(w.Entries)-1].Stamped = w.in(13*time.Hour) / 1000
	w.expect("the next dose", w.chart().Orders[0].DueAt, next)
}
