package clinic

import (
	"slices"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
)

// raiseCritical alerts the ward to each critical result, until somebody acknowledges it. Neither a later result that is normal
// nor a new stay ends that. One that a referral brought was raised where it was written.
func (p person) raiseCritical(in *record.Inbox) {
	for _, r := range p.History {
		if r.IsCritical() && r.Stands() && r.Origin() == "" {
			in.Raise(record.AlertCritical, phrase.Say("alert.critical"), record.History{r}, Describe)
		}
	}
}

// AwaitedResults gives the critical results of earlier stays that nobody has acknowledged. A patient is often called back for one.
func (p *Patient) AwaitedResults() (awaited record.History) {
	open := map[event.ID]bool{}
	for _, alert := range p.Alerts {
		if alert.Kind == record.AlertCritical && !alert.Acknowledged {
			open[alert.Events[0]] = true
		}
	}
	for _, r := range p.Timeline {
		if open[r.ID] && !slices.Contains(p.LastStay.Records, r) {
			awaited = append(awaited, r)
		}
	}
	return awaited
}

// criticalInWords ends the line of a panel with the tests whose results are critical.
func criticalInWords(r *record.Record) phrase.Phrase {
	if !r.IsCritical() {
		return ""
	}
	var tests []phrase.Phrase
	for _, test := range r.CriticalTests() {
		tests = append(tests, phrase.Term("test", test))
	}
	return phrase.Join(phrase.Colon, phrase.Say("record.critical"), phrase.List(phrase.Comma, tests))
}
