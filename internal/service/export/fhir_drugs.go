package export

import (
	"cmp"
	"strings"

	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
)

func isOrder(r *record.Record) bool {
	return r.Kind == record.KindOrder && r.Field("stop") == "" && r.Key(record.PatientType) != ""
}

// orderStatus is a MedicationRequest's. One that is left active tells another system to give the drug.
func orderStatus(o drugs.Order, now int64) string {
	switch {
	case o.Stopped:
		return "stopped"
	case o.Completed:
		return "completed"
	case o.EndsAt != 0 && o.EndsAt <= now && o.RunningSince == 0:
		if o.DueState == drugs.DueNo && !o.OnHold && o.Withheld == nil {
			return "completed"
		}
		return "stopped" // with a dose left ungiven
	case o.OnHold || o.Withheld != nil && (o.Shape == drugs.Once || o.Shape == drugs.Infusion): // it is not due, but may yet be given
		return "on-hold"
	case o.UnknownWhy == drugs.WhyUnfiled || o.DosesUnknown && o.Shape == drugs.Once:
		return "unknown"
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

func medication(r *record.Record, chart *notes) member {
	return member{"medicationCodeableConcept", concept(cmp.Or(cleaned(drugs.DrugOf(r)), cleaned(chart.OrderedDrug(r)), "not stated"))}
}

func order(r *record.Record, chart *notes) object {
	o := drugs.ReadOrder(r)
	o.EndsAt = cmp.Or(chart.ends[r.ID], o.EndsAt)
	return resource("MedicationRequest", r.ID.String(), object{
		status(r, requestStatus(r, chart)), chart.subject(r), note(r), medication(r, chart),
		{"intent", cmp.Or(drugs.IntentOf(r), "order")},
		{"doNotPerform", when(r.Field("doNotPerform") == "true", true)},
		{"authoredOn", instant(o.Time)},
		{"dosageInstruction", list{instruction(o)}},
	})
}

func dose(r *record.Record, chart *notes) object {
	standing := statusAmong(r, "completed", unfinished...)
	reason := ""
	if !drugs.Given(r) {
		standing = "not-done"
		reason = r.Field("reason")
	}
	order := cmp.Or(chart.countsFor[r.ID], drugs.OrderOf(r))
	_, known := chart.orders[order]
	return resource("MedicationAdministration", r.ID.String(), object{
		status(r, standing), chart.subject(r), note(r), medication(r, chart),
		{"statusReason", list{concept(reason)}},
		{"effectiveDateTime", instant(drugs.At(r))},
		{"performer", list{object{{"actor", display(r.Field("by"))}}}},
		{"request", when(known, object{{"reference", "MedicationRequest/" + order.String()}})},
		{"dosage", dosage(r)},
	})
}

// instruction gives an order as a Dosage.
func instruction(o drugs.Prescription) object {
	var repeat object
	switch hours := cmp.Or(o.EveryH, o.MinEveryH); {
	case o.Shape == drugs.Once:
		repeat = object{{"count", 1}}
	case hours > 0 && o.Shape != drugs.UnknownShape:
		repeat = object{{"frequency", 1}, {"period", hours}, {"periodUnit", "h"}}
	}
	bounds := object{{"start", when(o.StartsAt != o.Time, instant(o.StartsAt))}, {"end", when(o.EndsAt != 0, instant(o.EndsAt))}}
	asNeeded, most := o.Shape == drugs.AsNeeded, plainQuantity(o.MaxDaily)
	// The text has whatever could not be given as a quantity.
	text := []string{o.Dose}
	if o.Rate != o.Dose && plainQuantity(o.Rate) == nil {
		text = append(text, words.Labelled("at", o.Rate))
	}
	if most == nil {
		text = append(text, words.Around("at most ", o.MaxDaily, " in 24 h"))
	}
	return object{
		{"text", words.Joined(", ", text...)},
		{"route", concept(o.Route)},
		{"timing", object{{"repeat", append(repeat, member{"boundsPeriod", bounds})}, {"code", concept(o.UnreadEvery)}}},
		{"asNeededBoolean", when(asNeeded && o.Indication == "", true)},
		{"asNeededCodeableConcept", when(asNeeded, concept(o.Indication))},
		{"doseAndRate", list{object{{"doseQuantity", when(o.Dose != o.Rate && strings.Count(o.Dose, " ") <= 1, plainQuantity(o.Dose))}, {"rateQuantity", plainQuantity(o.Rate)}}}},
		{"maxDosePerPeriod", when(most != nil, object{{"numerator", most}, {"denominator", plainQuantity("24 h")}})},
	}
}

// dosage is only there for a plain amount or rate: R4 allows none without a quantity.
func dosage(r *record.Record) any {
	amount, rate := drugs.AmountOf(r), drugs.RateOf(r)
	if amount == rate {
		amount = ""
	}
	dose, speed := plainQuantity(amount), plainQuantity(rate)
	return when(dose != nil || speed != nil, object{{"dose", dose}, {"route", concept(drugs.RouteOf(r))}, {"rateQuantity", speed}})
}

// plainQuantity gives one number and its unit as a Quantity, and nil for any other text.
func plainQuantity(written string) any {
	value, unit, plain := words.Amount(written)
	return when(plain, object{{"value", value}, {"unit", unit}})
}
