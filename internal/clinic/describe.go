package clinic

import (
	"cmp"

	"github.com/tidwall/gjson"

	"lifeboat/internal/clinic/blood"
	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/finding"
	"lifeboat/internal/clinic/identity"
	"lifeboat/internal/clinic/kinds"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/clinic/tasks"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
)

// wordings puts in one line each kind whose descriptor does not, since its rules choose the words.
var wordings = map[string]record.Describer{
	record.KindRegister: func(r *record.Record) phrase.Phrase {
		return phrase.Join(phrase.Colon, phrase.Say("register.title"), identity.Particulars(r))
	},
	record.KindFiling:           describeFiling,
	record.KindTask:             tasks.Describe,
	record.KindReferral:         describeReferral,
	record.KindReferralReceived: describeReceived,
	record.KindSplit:            describeSplit,
	record.KindOrder:            drugs.DescribeOrder,
	record.KindDose:             drugs.DescribeDose,
	record.KindAllergy:          drugs.DescribeAllergy,
	record.KindTransfusion:      blood.Describe,
	record.KindRestrictedNote:   describeRestricted,
	record.KindMove:             func(r *record.Record) phrase.Phrase { return phrase.Capital(stays.PlaceInWords(r)) },
	record.KindDischarge: func(r *record.Record) phrase.Phrase {
		return phrase.Join(" ", phrase.Capital(stays.PlaceInWords(r)), phrase.Label("place.to", r.Field("to")))
	},
	record.KindBloodReceive:  blood.Describe,
	record.KindBloodHandover: blood.Describe,
	record.KindBloodReturn:   blood.Describe,
	record.KindBloodDiscard:  blood.Describe,
	record.KindBloodLabel:    func(r *record.Record) phrase.Phrase { return phrase.Label("blood.otherLabel", r.Field("label")) },
	record.KindCorrection:    func(r *record.Record) phrase.Phrase { return withReason(phrase.Say("record.correction"), r) },
	record.KindAcknowledge: func(r *record.Record) phrase.Phrase {
		return cmp.Or(phrase.Label("record.decided", r.Field("decision")), phrase.Label("referral.declined", r.Field("declined")), phrase.Say("record.acknowledged"))
	},
	record.KindMerge: func(r *record.Record) phrase.Phrase {
		from, into := r.Merged()
		return withReason(phrase.Say("record.merged", "from", from, "into", into), r)
	},
}

// Describe puts the record in one line of plain text.
func Describe(r *record.Record) (line phrase.Phrase) {
	r.Closely(func() {
		care := cmp.Or(r.Referred(), r)
		line = phrase.Join(" ", describe(care), phrase.Bracketed(phrase.Label("referral.elsewhere", r.Field(record.FieldOriginSite))))
		if r.Restated || care != r && care.Field(record.FieldRestated) == "true" {
			line = phrase.Join(" ", line, phrase.Bracketed(phrase.Say("record.restated")))
		}
	})
	return line
}

func describe(r *record.Record) phrase.Phrase {
	if r.Missing {
		return phrase.Capital(phrase.Say("record.missing", "kind", record.Noun(r.Kind)))
	}
	describe := wordings[r.Kind]
	if r.Descriptor().Line != nil {
		describe = describePlain
	}
	if r.Answered() {
		describe = (*record.Record).AnswersInWords
	}
	if describe == nil || r.Descriptor().List != nil && !r.InOwnFields() {
		return phrase.Join(". ", describeOther(r), r.Field("note"))
	}
	doubts := doubtsOf(r)
	if drugs.GivenAhead(r) {
		doubts = append(doubts, phrase.Say("doubt.datedAhead"))
	}
	return phrase.Join(". ", describe(r), criticalInWords(r), stays.TicksInWords(r), unread(r), phrase.Label("doubt.check", phrase.List(phrase.Semicolon, doubts)),
		finding.Reasons(r), r.Field("note"))
}

func describePlain(r *record.Record) phrase.Phrase {
	d := r.Descriptor()
	if !d.Line.Others {
		return r.Line(d)
	}
	return phrase.Join(phrase.Comma, r.Line(d), otherFields(r, func(name string, _ gjson.Result) bool { return d.Field(name) != nil || isMark(name) }))
}

// ProcedureOf is what an operation was.
func ProcedureOf(r *record.Record) string {
	return r.Value(kinds.Of(record.KindSurgery).Field("procedure"))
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

func describeSplit(r *record.Record) phrase.Phrase {
	from, into := r.Merged()
	if n := len(r.MovedRecords()); n > 0 {
		return withReason(phrase.Say("record.split", "count", n, "from", from, "into", into), r)
	}
	return withReason(phrase.Say("record.splitNone", "from", from, "into", into), r)
}

// Lacks says in plain words what a chart may lack, allergies first.
func (s Site) Lacks(timeline []*record.Record, d record.Doubt) phrase.Phrase {
	return record.Site(s).Lacks(timeline, d)
}

func describeFiling(r *record.Record) phrase.Phrase {
	switch r.Field("stay") {
	case "":
		return phrase.Say("record.filed")
	case stays.New:
		return phrase.Say("record.filedNew", "count", len(r.MovedRecords()))
	}
	return phrase.Say("record.filedOld", "count", len(r.MovedRecords()))
}

func withReason(line phrase.Phrase, r *record.Record) phrase.Phrase {
	return phrase.Join(phrase.Colon, line, r.Field("reason"))
}
