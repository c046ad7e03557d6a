package clinic

import (
	"slices"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
)

// History is in the order of terms. That is not the order of writing where two servers led at once, or one's clock was
// wrong. This file says what is known of the order of two records in different terms.

const twoServers = "Two servers took these, so it is not certain which is the later"

// vitalsInDoubt raises the latest reading of each sign, if another term has one that could be later.
func vitalsInDoubt(in *record.Inbox, k record.Knowledge, vitals record.History) {
	if vitals.InOneTerm() {
		return
	}
	if doubted := k.InDoubt(k.InCareOrder(vitals), signFacts()...); len(doubted) > 0 {
		in.Raise(record.AlertOrder, twoServers, doubted, describeVitals)
	}
}

func signFacts() (facts []func(*record.Record) string) {
	for _, m := range measures {
		facts = append(facts, m.quicklyIn)
	}
	return facts
}

// detailsInDoubt does the same for what registrations give, where no other alert would.
func detailsInDoubt(in *record.Inbox, k record.Knowledge, p person) {
	registrations := p.ofThisStay(p.registrations())
	if registrations.InOneTerm() {
		return
	}
	band := registrations.Last().Band()
	registrations = slices.DeleteFunc(registrations, func(r *record.Record) bool { return r.Band() != band })
	field := func(name string) func(*record.Record) string {
		return func(r *record.Record) string { return r.Field(name) }
	}
	details := k.InDoubt(slices.Clone(registrations), givenOrCleared("complaint"), givenOrCleared("alias"))
	var places record.History
	if len(p.passage().changes) == 0 {
		places = k.InDoubt(slices.Clone(registrations), func(r *record.Record) string { return wardName(r.Field("ward")) }, field("bed"))
	}
	doubted := slices.DeleteFunc(registrations, func(r *record.Record) bool { return !slices.Contains(details, r) && !slices.Contains(places, r) })
	var remedy []string
	if len(details) > 0 {
		remedy = append(remedy, "what is right under Details")
	}
	if len(places) > 0 {
		remedy = append(remedy, "a move to the right ward and bed")
	}
	if len(doubted) > 0 {
		in.Raise(record.AlertOrder, twoServers, doubted, Describe).Remedy = "Record " + words.Joined(", and ", remedy...) + " to settle it."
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
