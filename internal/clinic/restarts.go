package clinic

import (
	"slices"

	"lifeboat/internal/model/event"
)

// A record that was stamped late goes before the later ones of its phone. If the phone restarted in between, only the link
// between its boots says so. An import may have lost that, and an app may not have heard from a server yet. The record is
// then listed last, and since a clock may have been set back, it stays there with an alert.

const oneRestart = "One phone wrote these, and restarted in between. The first may be the later"

// mayBeOvertakenBy reports whether a record may have been written before one of another boot that is listed before it.
func (r *Record) mayBeOvertakenBy(other *Record) bool {
	switch {
	case r.ID.Phone != other.ID.Phone || r.byOutsider() || r.ID.Boot == other.ID.Boot || r.Position.Seq == 0 || !other.before(r):
		return false
	case !other.place().Before(r.place()) || r.entry.After.OfBoot() == other.ID.OfBoot() || r.entry.Postdates(other.entry):
		return false
	case r.wrongClock || r.entry.Stamped <= other.entry.Stamped+1: // what waited in one outbox is stamped together
		return false
	}
	exportedFirst := r.returned() && other.returned() && r.Position.Before(other.Position)
	return r.Time < other.Time || exportedFirst && r.Time < other.entry.Stamped*1000
}

// mayHaveOvertaken is a quick test, which few charts pass.
func (h history) mayHaveOvertaken() bool {
	written := map[event.PhoneID]int64{}
	return slices.ContainsFunc(h, func(r *Record) bool {
		before := written[r.ID.Phone]
		written[r.ID.Phone] = r.Time
		return r.returned() || r.Time < before && !r.byOutsider()
	})
}

// restartsInDoubt raises the record that has the last word on the triage, the place, a sign or a detail, if another that
// says otherwise may be later.
func (in *inbox) restartsInDoubt(k knowledge, p person) {
	if !p.mayHaveOvertaken() {
		return
	}
	raise := func(records history, remedy string, facts ...func(*Record) string) {
		doubted := k.inCareOrder(records).doubtedBy((*Record).mayBeOvertakenBy, facts)
		if id := alertID(AlertOrder, doubted); len(doubted) > 0 && !slices.ContainsFunc(in.alerts, func(a Alert) bool { return a.ID == id }) {
			in.raise(AlertOrder, oneRestart, doubted, (*Record).Describe).Remedy = remedy
		}
	}
	raise(p.triages(), remedies[AlertTriage], category)
	raise(p.of(KindRegister, KindMove, KindDischarge), remedies[AlertPlace], placeOrOutcome)
	raise(p.ofThisStay(p.of(KindVitals)), remedies[AlertOrder], signFacts()...)
	raise(p.ofThisStay(p.of(KindRegister)), "Record what is right under Details to settle it.", givenOrCleared("complaint"), givenOrCleared("alias"))
}

// placeOrOutcome reads where a record leaves the patient as a fact.
func placeOrOutcome(r *Record) string {
	if r.Kind == KindDischarge {
		return KindDischarge + " " + r.Field("outcome")
	}
	return joined(" ", wardName(r.Field("ward")), r.Field("bed"))
}
