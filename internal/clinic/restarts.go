package clinic

import (
	"slices"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/clinic/words"
	"lifeboat/internal/model/phrase"
)

// A record that was stamped late goes before the later ones of its phone. If the phone restarted in between, only the link
// between its boots says so. An import may have lost that, and an app may not have heard from a server yet. The record is
// then listed last, and since a clock may have been set back, it stays there with an alert.

var oneRestart = phrase.Say("alert.restart")

// restartsInDoubt raises the record that has the last word on the triage, the place, a sign, a detail or an order, if another that
// says otherwise may be later.
func restartsInDoubt(in *record.Inbox, k record.Knowledge, p person) {
	if !p.MayHaveOvertaken() {
		return
	}
	raise := func(records record.History, remedy phrase.Phrase, facts ...func(*record.Record) string) {
		doubted := k.InCareOrder(records).DoubtedBy((*record.Record).MayBeOvertakenBy, facts)
		if id := record.AlertID(record.AlertOrder, doubted); len(doubted) > 0 && !slices.ContainsFunc(in.Alerts, func(a record.Alert) bool { return a.ID == id }) {
			in.Raise(record.AlertOrder, oneRestart, doubted, Describe).Remedy = remedy
		}
	}
	raise(p.stays.Triages(), record.Remedies[record.AlertTriage], stays.Category)
	raise(p.Of(record.KindRegister, record.KindMove, record.KindDischarge), record.Remedies[record.AlertPlace], placeOrOutcome)
	raise(p.stays.Last().Records.Of(record.KindVitals), record.Remedies[record.AlertOrder], signFacts()...)
	raise(p.stays.Last().Records.Of(record.KindRegister), phrase.Say("remedy.details"), givenOrCleared("complaint"), givenOrCleared("alias"))
	for _, versions := range p.drugList().Versions() {
		raise(versions, phrase.Say("remedy.correct"), func(r *record.Record) string { return string(r.Body) })
	}
}

// placeOrOutcome reads where a record leaves the patient as a fact.
func placeOrOutcome(r *record.Record) string {
	if r.Kind == record.KindDischarge {
		return record.KindDischarge + " " + stays.OutcomeOf(r)
	}
	return words.Joined(" ", stays.WardKey(r.Field("ward")), r.Field("bed"))
}
