package clinic

import "cmp"

// wordings puts each known kind in one line.
var wordings = map[string]func(*Record) string{
	KindRegister:      describeRegister,
	KindSplit:         describeSplit,
	KindVitals:        describeVitals,
	KindOrder:         describeOrder,
	KindDose:          describeDose,
	KindSurgery:       describeSurgery,
	KindAllergy:       describeAllergy,
	KindTransfusion:   describeTransfusion,
	KindTriage:        func(r *Record) string { return joined(" ", "Triage", category(r), bracketed(r.Field("scheme"))) },
	KindNote:          func(r *Record) string { return cmp.Or(r.Field("text"), "Note") },
	KindMove:          func(r *Record) string { return capital(whereabouts(r)) },
	KindDischarge:     func(r *Record) string { return joined(" ", capital(whereabouts(r)), labelled("to", r.Field("to"))) },
	KindBloodReceive:  func(r *Record) string { return joined(" ", "Received", r.Field("group"), spaced(r.Field("product"))) },
	KindBloodHandover: func(r *Record) string { return joined(" ", "Handed over", labelled("to", r.Field("to"))) },
	KindBloodReturn:   func(*Record) string { return "Back in stock" },
	KindBloodDiscard:  func(r *Record) string { return joined(": ", "Discarded", r.Field("reason")) },
	KindCorrection:    func(r *Record) string { return joined(": ", "Correction", r.Field("reason")) },
	KindAcknowledge:   func(*Record) string { return "Alert acknowledged" },
	KindMerge: func(r *Record) string {
		from, into := r.Merged()
		return joined(": ", "Merged "+from+" into "+into, r.Field("reason"))
	},
}

// Describe puts the record in one line of plain text.
func (r *Record) Describe() (line string) {
	r.Closely(func() { line = r.describe() })
	return line
}

func (r *Record) describe() string {
	if r.Missing {
		return capital(noun(r.Kind).one) + " that has not arrived"
	}
	describe, ok := wordings[r.Kind]
	if !ok {
		return joined(". ", describeOther(r), r.Field("note"))
	}
	doubts := r.doubts()
	if r.givenAhead() {
		doubts = append(doubts, "it is dated after it was written, so it counts from its writing")
	}
	return joined(". ", describe(r), r.ticksInWords(), r.unread(), labelled("Check:", joined("; ", doubts...)), r.Field("note"))
}

func describeRegister(r *Record) string { return joined(": ", "Registered", particulars(r)) }

func describeAllergy(r *Record) string {
	a := r.Allergy()
	title := "Allergy:"
	if r.allergyWithdrawn() {
		title = "Not a current allergy:"
	}
	return joined(" ", title, a.Substance, bracketed(joined(", ", a.Reaction, a.Severity, r.allergyStanding())))
}

func describeOrder(r *Record) string {
	if r.Field("stop") != "" {
		return joined(": ", "Order stopped", joined(", ", r.Drug(), r.Field("reason")))
	}
	every := ""
	if hours, _ := interval(r.get("every_h")); hours > 0 {
		every = "every " + r.Field("every_h") + " h"
	}
	from := ""
	if first := r.firstDue(); first != r.At() {
		from = "from " + inZone(first, r.zone).Format(zonedLayout)
	}
	line := joined(": ", "Ordered", joined(" ", r.Dose(), every, from, bracketed(orderStanding(r))))
	return joined(". ", line, labelled("Not understood: timing", r.fhirSchedule()))
}

// orderStanding gives what an order from another system says of itself, unless that is simply to give the drug.
func orderStanding(r *Record) string {
	if r.Field("doNotPerform") == "true" {
		return "not to be given"
	}
	if status := r.Field("status"); status != "active" {
		return joined(", ", status, r.Intent())
	}
	return r.Intent()
}

func describeDose(r *Record) string {
	if r.EnteredInError() {
		return joined(": ", "Entered in error", r.Dose())
	}
	if r.Given() {
		return joined(": ", "Given", joined(" ", r.Dose(), bracketed(unfinished(r))))
	}
	return joined(": ", "Not given", joined(" ", r.Dose(), bracketed(r.Field("reason"))))
}

// unfinished gives what care from another system says of itself, unless that is simply that it was given.
func unfinished(r *Record) string {
	if status := r.Field("status"); status != "completed" && r.Field("resourceType") != "" {
		return status
	}
	return ""
}

// Procedure is what an operation was, in the app's field or in FHIR's.
func (r *Record) Procedure() string { return cmp.Or(r.Field("procedure"), conceptText(r.get("code"))) }

func describeSurgery(r *Record) string {
	title := "Surgery"
	if r.Field("addendum_to") != "" {
		title = "Surgery addendum"
	}
	return joined(": ", title, joined("; ",
		joined(" ", r.Procedure(), bracketed(r.Field("side")), bracketed(unfinished(r))),
		labelled("for", r.Field("indication")),
		r.period(),
		labelled("findings:", r.Field("findings")),
		around("blood loss ", r.Field("blood_loss_ml"), " ml"),
		labelled("packs left in:", r.Field("packs_left")),
		labelled("planned return:", r.Field("planned_return")),
		labelled("anaesthesia:", r.Field("anaesthesia")),
		labelled("team:", r.Field("team"))))
}

func describeTransfusion(r *Record) string {
	emergency := ""
	if r.Field("emergency") == "true" {
		emergency = "emergency release"
	}
	verb := "Transfused"
	if r.NotDone() {
		verb = "Not transfused:"
	}
	units := joined(" and ", r.Units()...)
	return joined(", ", joined(" ", verb, labelled("unit", units), labelled("into", r.Key(PatientType)), bracketed(unfinished(r))),
		around("", r.Field("volume_ml"), " ml"), emergency, labelled("reaction:", r.Field("reaction")))
}

// describeOther looks where free-text records and FHIR resources usually keep their gist.
func describeOther(r *Record) string {
	gist := r.Field("code", "vaccineCode", "type.0", "description", "category.0", "text")
	value := cmp.Or(joined(" ", r.Field("valueQuantity.value"), r.Field("valueQuantity.unit")), r.Field("valueCodeableConcept"))
	return joined(": ", capital(spaced(r.Kind)), joined(" ", gist, value))
}
