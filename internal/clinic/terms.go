package clinic

import (
	"slices"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/phrase"
)

// History is in the order of terms. That is not the order of writing where two servers led at once, or one's clock was
// wrong. This file says what is known of the order of two records in different terms.

var twoServers = phrase.Say("alert.twoServers")

// vitalsInDoubt raises the latest reading of each sign, if another term has one that could be later.
func vitalsInDoubt(in *record.Inbox, k record.Knowledge, vitals record.History) {
	if vitals.InOneTerm() {
		return
	}
	if doubted := k.InDoubt(k.InCareOrder(vitals), signFacts()...); len(doubted) > 0 {
		in.Raise(record.AlertOrder, twoServers, doubted, describePlain)
	}
}

func signFacts() (facts []func(*record.Record) string) {
	for _, m := range record.Measures {
		facts = append(facts, m.In)
	}
	return facts
}

// detailsInDoubt does the same for what registrations give, where no other alert would.
func detailsInDoubt(in *record.Inbox, k record.Knowledge, p person) {
	registrations := p.stays.Last().Ticking.Of(record.KindRegister)
	if registrations.InOneTerm() {
		return
	}
	band := registrations.Last().Band()
	registrations = slices.DeleteFunc(registrations, func(r *record.Record) bool { return r.Band() != band })
	if doubted := k.InDoubt(registrations, givenOrCleared("complaint"), givenOrCleared("alias")); len(doubted) > 0 {
		in.Raise(record.AlertOrder, twoServers, doubted, Describe).Remedy = phrase.Say("remedy.details")
	}
}

// givenOrCleared reads a detail as a fact, which taking it away is too.
func givenOrCleared(name string) func(*record.Record) string {
	return func(r *record.Record) string {
		if r.Field(name) == "" && r.Clears(name) {
			return " " // which no value is
		}
		return r.Field(name)
	}
}
