package export

import (
	"cmp"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
)

func isOrder(r *record.Record) bool {
	return r.Kind == record.KindOrder && r.Field("stop") == "" && r.Key(record.PatientType) != ""
}

// orderStatus is a MedicationRequest's. One that is left active tells another system to give the drug.
func orderStatus(o clinic.Order) string {
	switch {
	case o.Stopped:
		return "stopped"
	case o.Spent():
		return "completed"
	case o.OnHold || o.Withheld != nil && !o.Repeats(): // it is not due, but may yet be given
		return "on-hold"
	}
	return "active"
}

// requestStatus keeps another system's own word for an order that the chart has only as held, or as stopped.
func requestStatus(r *record.Record, chart *notes) string {
	switch standing := cmp.Or(chart.orders[r.ID], "unknown"); standing {
	case "on-hold":
		return statusAmong(r, standing, "draft", "unknown")
	case "stopped":
		return statusAmong(r, standing, "completed", "cancelled")
	default:
		return standing
	}
}

func medication(r *record.Record) member {
	return member{"medicationCodeableConcept", concept(cmp.Or(cleaned(clinic.DrugOf(r)), "not stated"))}
}

func order(r *record.Record, chart *notes) object {
	o := clinic.OrderOf(r)
	repeat := object{{"frequency", 1}, {"period", o.EveryH}, {"periodUnit", "h"}}
	if !o.Repeats() {
		repeat = object{{"count", 1}}
	}
	if o.UnreadEvery != "" {
		repeat = nil
	}
	if o.DueAt != o.Time {
		repeat = append(repeat, member{"boundsPeriod", object{{"start", instant(o.DueAt)}}})
	}
	timing := object{{"repeat", repeat}, {"code", concept(o.UnreadEvery)}}
	return resource("MedicationRequest", r.ID.String(), object{
		status(r, requestStatus(r, chart)), chart.subject(r), note(r), medication(r),
		{"intent", cmp.Or(clinic.IntentOf(r), "order")},
		{"doNotPerform", when(r.Field("doNotPerform") == "true", true)},
		{"authoredOn", instant(o.Time)},
		{"dosageInstruction", list{object{{"text", o.Dose}, {"route", concept(o.Route)}, {"timing", timing}}}},
	})
}

func dose(r *record.Record, chart *notes) object {
	standing := statusAmong(r, "completed", unfinished...)
	reason := ""
	if !clinic.Given(r) {
		standing = "not-done"
		reason = r.Field("reason")
	}
	order := cmp.Or(chart.countsFor[r.ID], r.Ref("order"))
	_, known := chart.orders[order]
	return resource("MedicationAdministration", r.ID.String(), object{
		status(r, standing), chart.subject(r), note(r), medication(r),
		{"statusReason", list{concept(reason)}},
		{"effectiveDateTime", instant(r.At())},
		{"performer", list{object{{"actor", display(r.Field("by"))}}}},
		{"request", when(known, object{{"reference", "MedicationRequest/" + order.String()}})},
		{"dosage", dosage(r)},
	})
}

// dosage is only there for a plain amount: R4 allows none without a quantity.
func dosage(r *record.Record) any {
	value, unit, plain := words.Amount(clinic.DoseAmount(r))
	return when(plain, object{{"dose", object{{"value", value}, {"unit", unit}}}, {"route", concept(clinic.RouteOf(r))}})
}
