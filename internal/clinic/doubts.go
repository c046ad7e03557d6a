package clinic

import (
	"cmp"
	"fmt"

	"lifeboat/internal/clinic/kinds"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
	"lifeboat/internal/model/phrase"
)

// outside says that a number is out of its range, if it is.
func outside(likely kinds.Range, name phrase.Phrase, n float64) phrase.Phrase {
	if likely.Least <= n && n <= likely.Most {
		return ""
	}
	return phrase.Say("doubt.outside", "name", name, "number", n, "least", likely.Least, "most", likely.Most)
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
	return outside(sign.Range, sign.Name, n)
}

// doubtsOf lists what can be read in a record, but is unlikely to be what was meant.
func doubtsOf(r *record.Record) (doubts []phrase.Phrase) {
	add := func(doubt phrase.Phrase) {
		if doubt != "" {
			doubts = append(doubts, doubt)
		}
	}
	if r.Kind == record.KindVitals { // whose numbers may have their units after them
		for i := range record.Signs {
			add(signDoubt(&record.Signs[i], r))
		}
		add(pressureDoubt(r))
		return doubts
	}
	d := r.Descriptor()
	for i := range d.Fields {
		if f := &d.Fields[i]; f.Likely != nil {
			if n, ok := r.Number(f.Name); ok {
				add(outside(*f.Likely, f.Said.Phrase(), n))
			}
		}
	}
	if r.Kind == record.KindOrder || r.Kind == record.KindDose {
		add(cmp.Or(words.Ambiguity(r.Field("dose")), words.Ambiguity(r.Field("drug"))))
	}
	if d.Lasts() {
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
