package clinic

import (
	"cmp"
	"strconv"

	"lifeboat/internal/clinic/blood"
	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/identity"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/clinic/words"
	"lifeboat/internal/model/event"
)

// wordings puts each known kind in one line.
var wordings = map[string]func(*record.Record) string{
	record.KindRegister:    describeRegister,
	record.KindFiling:      describeFiling,
	record.KindSplit:       describeSplit,
	record.KindVitals:      describeVitals,
	record.KindOrder:       drugs.DescribeOrder,
	record.KindDose:        drugs.DescribeDose,
	record.KindSurgery:     describeSurgery,
	record.KindAllergy:     drugs.DescribeAllergy,
	record.KindTransfusion: blood.Describe,
	record.KindTriage: func(r *record.Record) string {
		return words.Joined(" ", "Triage", stays.Category(r), words.Bracketed(r.Field("scheme")))
	},
	record.KindNote: func(r *record.Record) string { return cmp.Or(r.Field("text"), "Note") },
	record.KindMove: func(r *record.Record) string { return words.Capital(stays.PlaceInWords(r)) },
	record.KindDischarge: func(r *record.Record) string {
		return words.Joined(" ", words.Capital(stays.PlaceInWords(r)), words.Labelled("to", r.Field("to")))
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
	if drugs.GivenAhead(r) {
		doubts = append(doubts, "it is dated after it was written, so it counts from its writing")
	}
	return words.Joined(". ", describe(r), stays.TicksInWords(r), unread(r), words.Labelled("Check:", words.Joined("; ", doubts...)), r.Field("note"))
}

func describeRegister(r *record.Record) string {
	return words.Joined(": ", "Registered", identity.Particulars(r))
}

// ProcedureOf is what an operation was, in the app's field or in FHIR's.
func ProcedureOf(r *record.Record) string {
	return cmp.Or(r.Field("procedure"), record.ConceptText(r.Get("code")))
}

func describeSurgery(r *record.Record) string {
	title := "Surgery"
	if r.Field("addendum_to") != "" {
		title = "Surgery addendum"
	}
	return words.Joined(": ", title, words.Joined("; ",
		words.Joined(" ", ProcedureOf(r), words.Bracketed(r.Field("side")), words.Bracketed(r.Unfinished())),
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

func describeFiling(r *record.Record) string {
	records := "1 record"
	if n := len(r.MovedRecords()); n != 1 {
		records = strconv.Itoa(n) + " records"
	}
	switch r.Field("stay") {
	case "":
		return "Filed from To sort"
	case stays.New:
		return "Filed " + records + " as a new arrival"
	}
	return "Filed " + records + " in a stay that was already on this chart"
}
