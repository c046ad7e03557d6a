package clinic

import (
	"cmp"
	"strconv"

	"lifeboat/internal/clinic/blood"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
	"lifeboat/internal/model/event"
)

// wordings puts each known kind in one line.
var wordings = map[string]func(*record.Record) string{
	record.KindRegister:    describeRegister,
	record.KindSplit:       describeSplit,
	record.KindVitals:      describeVitals,
	record.KindOrder:       describeOrder,
	record.KindDose:        describeDose,
	record.KindSurgery:     describeSurgery,
	record.KindAllergy:     describeAllergy,
	record.KindTransfusion: blood.Describe,
	record.KindTriage: func(r *record.Record) string {
		return words.Joined(" ", "Triage", category(r), words.Bracketed(r.Field("scheme")))
	},
	record.KindNote: func(r *record.Record) string { return cmp.Or(r.Field("text"), "Note") },
	record.KindMove: func(r *record.Record) string { return words.Capital(whereabouts(r)) },
	record.KindDischarge: func(r *record.Record) string {
		return words.Joined(" ", words.Capital(whereabouts(r)), words.Labelled("to", r.Field("to")))
	},
	record.KindBloodReceive:  blood.Describe,
	record.KindBloodHandover: blood.Describe,
	record.KindBloodReturn:   blood.Describe,
	record.KindBloodDiscard:  blood.Describe,
	record.KindCorrection:    func(r *record.Record) string { return words.Joined(": ", "Correction", r.Field("reason")) },
	record.KindAcknowledge:   describeAcknowledgement,
	record.KindMerge: func(r *record.Record) string {
		from, into := r.Merged()
		return words.Joined(": ", "Merged "+from+" into "+into, r.Field("reason"))
	},
}

// Describe puts the record in one line of plain text.
func Describe(r *record.Record) (line string) {
	r.Closely(func() { line = describe(r) })
	return line
}

func describe(r *record.Record) string {
	if r.Missing {
		return words.Capital(record.Noun(r.Kind).One) + " that has not arrived"
	}
	describe, ok := wordings[r.Kind]
	if !ok {
		return words.Joined(". ", describeOther(r), r.Field("note"))
	}
	doubts := doubtsOf(r)
	if givenAhead(r) {
		doubts = append(doubts, "it is dated after it was written, so it counts from its writing")
	}
	return words.Joined(". ", describe(r), ticksInWords(r), unread(r), words.Labelled("Check:", words.Joined("; ", doubts...)), r.Field("note"))
}

func describeRegister(r *record.Record) string {
	return words.Joined(": ", "Registered", particulars(r))
}

func describeAllergy(r *record.Record) string {
	a := AllergyOf(r)
	title := "Allergy:"
	if allergyWithdrawn(r) {
		title = "Not a current allergy:"
	}
	return words.Joined(" ", title, a.Substance, words.Bracketed(words.Joined(", ", a.Reaction, a.Severity, allergyStanding(r))))
}

func describeOrder(r *record.Record) string {
	if r.Field("stop") != "" {
		return words.Joined(": ", "Order stopped", words.Joined(", ", DrugOf(r), r.Field("reason")))
	}
	every := ""
	if hours, _ := interval(r.Get("every_h")); hours > 0 {
		every = "every " + r.Field("every_h") + " h"
	}
	from := ""
	if first := firstDue(r); first != r.At() {
		from = "from " + record.InZone(first, r.Zone).Format(record.ZonedLayout)
	}
	line := words.Joined(": ", "Ordered", words.Joined(" ", DoseInWords(r), every, from, words.Bracketed(orderStanding(r))))
	return words.Joined(". ", line, words.Labelled("Not understood: timing", fhirSchedule(r)))
}

// orderStanding gives what an order from another system says of itself, unless that is simply to give the drug.
func orderStanding(r *record.Record) string {
	if r.Field("doNotPerform") == "true" {
		return "not to be given"
	}
	if status := r.Field("status"); status != "active" {
		return words.Joined(", ", status, IntentOf(r))
	}
	return IntentOf(r)
}

func describeDose(r *record.Record) string {
	if r.EnteredInError() {
		return words.Joined(": ", "Entered in error", DoseInWords(r))
	}
	if Given(r) {
		return words.Joined(": ", "Given", words.Joined(" ", DoseInWords(r), words.Bracketed(unfinished(r))))
	}
	return words.Joined(": ", "Not given", words.Joined(" ", DoseInWords(r), words.Bracketed(r.Field("reason"))))
}

// unfinished gives what care from another system says of itself, unless that is simply that it was given.
func unfinished(r *record.Record) string {
	if status := r.Field("status"); status != "completed" && r.Field("resourceType") != "" {
		return status
	}
	return ""
}

// ProcedureOf is what an operation was, in the app's field or in FHIR's.
func ProcedureOf(r *record.Record) string {
	return cmp.Or(r.Field("procedure"), conceptText(r.Get("code")))
}

func describeSurgery(r *record.Record) string {
	title := "Surgery"
	if r.Field("addendum_to") != "" {
		title = "Surgery addendum"
	}
	return words.Joined(": ", title, words.Joined("; ",
		words.Joined(" ", ProcedureOf(r), words.Bracketed(r.Field("side")), words.Bracketed(unfinished(r))),
		words.Labelled("for", r.Field("indication")),
		r.Period(),
		words.Labelled("findings:", r.Field("findings")),
		words.Around("blood loss ", r.Field("blood_loss_ml"), " ml"),
		words.Labelled("packs left in:", r.Field("packs_left")),
		words.Labelled("planned return:", r.Field("planned_return")),
		words.Labelled("anaesthesia:", r.Field("anaesthesia")),
		words.Labelled("team:", r.Field("team"))))
}

func describeAcknowledgement(r *record.Record) string {
	return cmp.Or(words.Labelled("Decided about a hazard:", r.Field("decision")), "Alert acknowledged")
}

// describeOther looks where free-text records and FHIR resources usually keep their gist.
func describeOther(r *record.Record) string {
	gist := r.Field("code", "vaccineCode", "type.0", "description", "category.0", "text")
	value := cmp.Or(words.Joined(" ", r.Field("valueQuantity.value"), r.Field("valueQuantity.unit")), r.Field("valueCodeableConcept"))
	return words.Joined(": ", words.Capital(words.Spaced(r.Kind)), words.Joined(" ", gist, value))
}

// Timeline gives the records of an entity of any type, with corrections applied.
func (s Site) Timeline(entity event.Entity) ([]*record.Record, error) {
	h, err := record.Site(s).ReadChain(entity)
	return h, err
}

// Describe fills in the Author and Text of some records, and returns them. A fold leaves that to whoever shows its
// timeline, since putting a long chart in words costs more than folding it.
func (s Site) Describe(records []*record.Record) []*record.Record {
	for _, r := range records {
		r.Author, r.Text = record.Site(s).AuthorOf(r.ID), Describe(r)
	}
	return records
}

func describeSplit(r *record.Record) string {
	from, into := r.Merged()
	switch n := len(r.MovedRecords()); n {
	case 0:
		return words.Joined(": ", "Checked that no record of "+from+" belongs to "+into, r.Field("reason"))
	case 1:
		return words.Joined(": ", "Moved 1 record from "+from+" to "+into, r.Field("reason"))
	default:
		return words.Joined(": ", "Moved "+strconv.Itoa(n)+" records from "+from+" to "+into, r.Field("reason"))
	}
}

// Lacks says in plain words what a chart may lack, allergies first.
func (s Site) Lacks(timeline []*record.Record, d record.Doubt) string {
	return record.Site(s).Lacks(timeline, d)
}
