package drugs

import (
	"cmp"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
)

// Each function here reads one fact of an order or a dose, from Lifeboat's own field or else from where FHIR R4 keeps it.

// DrugOf gives the drug that an order or a dose names.
func DrugOf(r *record.Record) string { return record.Inherited(r, (*record.Record).Drug) }

// OrderOf gives the order that a dose names, or zero.
func OrderOf(r *record.Record) event.ID { return record.Inherited(r, ownOrder) }

func ownOrder(r *record.Record) event.ID {
	if id := r.Ref("order"); id != (event.ID{}) {
		return id
	}
	_, request, _ := strings.Cut(r.Field("request.reference"), "MedicationRequest/")
	id, _ := record.RefOf(gjson.Result{Type: gjson.String, Str: request})
	return id
}

// AmountOf gives how much an order or a dose says to give. An order in several steps has each step's amount.
func AmountOf(r *record.Record) string { return record.Inherited(r, ownAmount) }

func ownAmount(r *record.Record) string {
	if dose := r.Quantity("dose"); dose != "" {
		return dose
	}
	return words.Joined("; ", eachDosage(r, func(d gjson.Result) string {
		return cmp.Or(quantity(d.Get("doseAndRate.0.doseQuantity")), quantity(d.Get("dose")), record.Text(d.Get("text")),
			quantityRange(d.Get("doseAndRate.0.doseRange")))
	})...)
}

// RateOf gives how fast an order or a dose says to infuse its drug.
func RateOf(r *record.Record) string { return record.Inherited(r, ownRate) }

func ownRate(r *record.Record) string {
	if rate := r.Quantity("rate"); rate != "" {
		return rate
	}
	if dose := r.Quantity("dose"); isRate(dose) {
		return dose
	}
	return words.Joined("; ", eachDosage(r, func(d gjson.Result) string {
		if r.Kind == record.KindOrder {
			d = d.Get("doseAndRate.0")
		}
		return cmp.Or(quantity(d.Get("rateQuantity")), quantityRange(d.Get("rateRange")),
			words.Joined(" per ", quantity(d.Get("rateRatio.numerator")), quantity(d.Get("rateRatio.denominator"))))
	})...)
}

// RouteOf gives the route of an order or a dose. An order whose steps differ in that has none.
func RouteOf(r *record.Record) string { return record.Inherited(r, ownRoute) }

func ownRoute(r *record.Record) string {
	if route := r.Field("route"); route != "" {
		return route
	}
	routes := slices.Compact(eachDosage(r, func(d gjson.Result) string {
		written := record.ConceptText(d.Get("route"))
		if code, detail := parseRoute(written + " " + d.Get("route.coding.0.code").Str); code != "" && detail == "" {
			return code
		}
		return written
	}))
	if len(routes) != 1 {
		return ""
	}
	return routes[0]
}

// IntentOf gives a MedicationRequest's intent, if that does not authorise giving the drug.
func IntentOf(r *record.Record) string {
	if intent := r.Field("intent"); intent == "proposal" || intent == "plan" || intent == "option" {
		return intent
	}
	return ""
}

// requestStatus gives what a MedicationRequest says of itself, unless that is simply to give the drug.
func requestStatus(r *record.Record) phrase.Phrase {
	if r.Field("doNotPerform") == "true" {
		return phrase.Say("order.notToBeGiven")
	}
	return phrase.Join(phrase.Comma, strings.TrimPrefix(r.Field("status"), "active"), IntentOf(r))
}

// eachDosage reads each of a MedicationRequest's instructions, or a MedicationAdministration's one.
func eachDosage(r *record.Record, read func(gjson.Result) string) (all []string) {
	field := "dosage"
	if r.Kind == record.KindOrder {
		field = "dosageInstruction"
	}
	for _, dosage := range r.Get(field).Array() {
		all = append(all, read(dosage))
	}
	return all
}

func quantity(v gjson.Result) string {
	if !v.Get("value").Exists() {
		return ""
	}
	return words.Joined(" ", v.Get("comparator").Str+record.Text(v.Get("value")), cmp.Or(record.Text(v.Get("unit")), record.Text(v.Get("code"))))
}

func quantityRange(v gjson.Result) string {
	return words.Joined(" to ", quantity(v.Get("low")), quantity(v.Get("high")))
}
