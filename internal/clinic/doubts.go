package clinic

import (
	"cmp"
	"fmt"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
	"lifeboat/internal/model/phrase"
)

// A likelyRange is where a number lies unless a finger slipped. It is wide: it does not judge a patient.
type likelyRange struct {
	field       string
	name        phrase.Phrase
	least, most float64
}

var likelyRanges = map[string][]likelyRange{
	record.KindFluids: {
		{"oral_ml", phrase.Term("fluid", "oral"), 0, 10_000},
		{"iv_ml", phrase.Term("fluid", "iv"), 0, 10_000},
		{"urine_ml", phrase.Term("fluid", "urine"), 0, 10_000},
		{"drain_ml", phrase.Term("fluid", "drain"), 0, 10_000},
		{"gastric_ml", phrase.Term("fluid", "gastric"), 0, 10_000},
		{"other_out_ml", phrase.Term("fluid", "other"), 0, 10_000},
	},
	record.KindTransfusion: {{"volume_ml", phrase.Say("doubt.volume"), 0, 2000}},
	record.KindOrder:       {{"every_h", phrase.Say("doubt.interval"), 0, 720}},
	record.KindSurgery:     {{"blood_loss_ml", phrase.Say("doubt.bloodLoss"), 0, 50_000}, {"packs_left", phrase.Say("doubt.packs"), 0, 100}},
}

// doubt says that a number is out of the range, if it is.
func (likely likelyRange) doubt(n float64) phrase.Phrase {
	if likely.least <= n && n <= likely.most {
		return ""
	}
	return phrase.Say("doubt.outside", "name", likely.name, "number", n, "least", likely.least, "most", likely.most)
}

// signDoubt says that a record has an unlikely number for a sign, if it has.
func signDoubt(sign *record.Sign, r *record.Record) phrase.Phrase {
	n, legibility := sign.In(r)
	isNumber := legibility == record.Readable
	if legibility == record.Unreadable {
		n, isNumber = r.Number(sign.Field) // it may be off the sign's scale
	}
	if !isNumber {
		return ""
	}
	return likelyRange{sign.Field, sign.Name, sign.Least, sign.Most}.doubt(n)
}

// doubtsOf lists what can be read in a record, but is unlikely to be what was meant.
func doubtsOf(r *record.Record) (doubts []phrase.Phrase) {
	add := func(doubt phrase.Phrase) {
		if doubt != "" {
			doubts = append(doubts, doubt)
		}
	}
	for _, likely := range likelyRanges[r.Kind] {
		if n, ok := r.Number(likely.field); ok {
			add(likely.doubt(n))
		}
	}
	switch r.Kind {
	case record.KindVitals:
		for i := range record.Signs {
			add(signDoubt(&record.Signs[i], r))
		}
		add(pressureDoubt(r))
	case record.KindOrder, record.KindDose:
		add(cmp.Or(words.Ambiguity(r.Field("dose")), words.Ambiguity(r.Field("drug"))))
	case record.KindSurgery:
		start, started := r.Moment("start")
		end, ended := r.Moment("end")
		if started && ended && end < start {
			add(phrase.Say("doubt.endsFirst"))
		}
	}
	return doubts
}

func pressureDoubt(r *record.Record) phrase.Phrase {
	systolic, legibility := record.SignOf("systolic").In(r)
	diastolic, _ := record.SignOf("diastolic").In(r)
	if legibility == record.Readable && diastolic >= systolic && diastolic > 0 {
		return phrase.Label("doubt.pressure", fmt.Sprintf("%v/%v", systolic, diastolic))
	}
	return ""
}
