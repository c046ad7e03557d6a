package clinic

import (
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/phrase"
)

// raiseCritical alerts the ward to each critical result of the latest stay, until somebody acknowledges it. A later result
// that is normal does not end that. One that a referral brought was raised where it was written.
func (p person) raiseCritical(in *record.Inbox) {
	for _, r := range p.stays.Last().Records {
		if r.IsCritical() && r.Stands() && r.Origin() == "" {
			in.Raise(record.AlertCritical, phrase.Say("alert.critical"), record.History{r}, Describe)
		}
	}
}

// criticalInWords ends the line of a panel with the tests whose results are critical.
func criticalInWords(r *record.Record) phrase.Phrase {
	if !r.IsCritical() {
		return ""
	}
	var tests []phrase.Phrase
	for _, test := range r.Get(record.FieldCritical).Array() {
		tests = append(tests, phrase.Term("test", test.Str))
	}
	return phrase.Join(phrase.Colon, phrase.Say("record.critical"), phrase.List(phrase.Comma, tests))
}
