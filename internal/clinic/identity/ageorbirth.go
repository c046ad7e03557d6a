package identity

import (
	"slices"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
	"lifeboat/internal/model/phrase"
)

// An age and a birth tell of one thing. This file says which stays if they cannot both stand, and when that is in dispute.

func ageIn(r *record.Record) string   { return r.Field("age") }
func birthIn(r *record.Record) string { return r.Field("born", "birthDate") }

// giving gives the registrations that have a value, unless that says nothing.
func giving(registrations record.History, of func(*record.Record) string, value string) record.History {
	if words.IsUnknown(value) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(registrations), func(r *record.Record) bool { return of(r) != value })
}

// settleAge takes away the age or the birth, if it cannot stand. Only a change by someone who had seen one says that it is
// wrong. Any other choice is a guess, and the registrations in dispute are returned.
func (id *Identity) settleAge(k record.Knowledge, registrations record.History) (disputed record.History) {
	ages, births := giving(registrations, ageIn, id.Age), giving(registrations, birthIn, id.Born)
	aged, born := ages.Last(), births.Last()
	mended := func(old *record.Record, against func(*record.Record) bool) bool {
		return old != nil && slices.ContainsFunc(registrations, func(r *record.Record) bool {
			return !r.Admits() && against(r) && k.WroteAfter(r, old) && !r.Overtakes(old)
		})
	}
	// An age that is given again may only be copied, so it is enough that it was once right.
	clash := func(corrects bool) bool {
		return aged != nil && gainsays(id.Age, dayOf(aged), id.Born, corrects) && gainsays(id.Age, dayOf(ages[0]), id.Born, corrects)
	}
	switch {
	case (aged == nil || clash(true)) && mended(born, func(r *record.Record) bool { return gainsays(ageIn(r), dayOf(r), id.Born, true) }):
		if _, read := ReadAge(id.Age); aged != nil && !read {
			disputed = record.History{born, aged}
		}
		id.Born = ""
	case (born == nil || clash(true)) && mended(aged, func(r *record.Record) bool { return gainsays(id.Age, dayOf(aged), birthIn(r), true) }):
		id.Age = ""
	case aged != nil && born != nil:
		later := k.InCareOrder(record.History{aged, born}.InHistoryOrder()).Last()
		if clash(aged != born && !later.Admits()) {
			disputed = id.guessAge(registrations, aged, born, later)
		}
	}
	if disputed == nil {
		disputed = overtaken(registrations, aged, ageIn, sameAge)
	}
	if disputed == nil {
		disputed = overtaken(registrations, born, birthIn, startAlike)
	}
	return slices.Compact(disputed)
}

// guessAge keeps the later of an age and a birth that disagree, or the age if they came together, as staff can mend that.
// But a birth outlasts an age from another site, which may be old, and one that was guessed for an unknown patient.
func (id *Identity) guessAge(registrations record.History, aged, born, later *record.Record) (disputed record.History) {
	named := func(of *record.Record) bool {
		return slices.ContainsFunc(registrations, func(r *record.Record) bool { return r.Band() == of.Band() && !words.IsUnknown(r.Field("name")) })
	}
	given, read := ReadAge(id.Age)
	byBirth, _ := AgeByBirth(id.Born, dayOf(aged))
	copied, guessed := aged.Origin() != "", !named(aged) && named(born)
	if later == born && aged != born || copied || guessed {
		id.Age = ""
	} else {
		id.Born = ""
	}
	grown := copied && aged == born && given.Most < byBirth.Least && given.gap(byBirth) <= 1 // a baby, since the sender gave its age
	if read && (grown || guessed && given.countsAs(byBirth)) {
		return nil
	}
	return record.History{born, aged}
}

// overtaken gives the registration that decides a detail with the one before it, if they differ and only the order in which
// an outside system sent them says which is later.
func overtaken(registrations record.History, last *record.Record, of func(*record.Record) string, agree func(a, b string) bool) record.History {
	if last == nil || !last.ByOutsider() {
		return nil
	}
	for _, r := range slices.Backward(registrations[:slices.Index(registrations, last)]) {
		switch {
		case words.IsUnknown(of(r)):
		case !last.Overtakes(r) && r.ByOutsider() && r.DoneEarlier(): // more of the same backlog
		case !last.Overtakes(r) || agree(of(r), of(last)):
			return nil
		default:
			return record.History{r, last}
		}
	}
	return nil
}

// AgeDisputedBySender gives the cover of a referral whose sender could not tell the patient's age, while every later file says
// the same and nobody here has given an age or a birth since.
func AgeDisputedBySender(h record.History) (disputed record.History) {
	settled := false
	for _, r := range h.Of(record.KindReferralReceived, record.KindRegister) {
		switch {
		case r.Kind == record.KindRegister:
			settled = settled || disputed != nil && r.Origin() == "" && (!words.IsUnknown(ageIn(r)) || !words.IsUnknown(birthIn(r)))
		case len(sendersAges(r)) == 0:
			disputed, settled = nil, false
		case disputed == nil || !slices.Equal(sendersAges(r), sendersAges(disputed[0])):
			disputed, settled = record.History{r}, false
		}
	}
	if settled {
		return nil
	}
	return disputed
}

func sendersAges(cover *record.Record) (ages []string) {
	const most = 4 // two registrations have no more
	for _, age := range record.Head(cover.Get(record.FieldDisputedAge).Array(), most) {
		ages = append(ages, age.Str)
	}
	return ages
}

// DisputedAges gives the ages and births that a chart's alert is about, if it has one.
func DisputedAges(timeline record.History, alerts []record.Alert) (ages []string) {
	i := slices.IndexFunc(alerts, func(a record.Alert) bool { return a.Kind == record.AlertAge })
	for _, r := range timeline {
		if i >= 0 && slices.Contains(alerts[i].Events, r.ID) {
			ages = append(append(ages, ageIn(r), birthIn(r)), sendersAges(r)...)
		}
	}
	slices.Sort(ages)
	return slices.DeleteFunc(slices.Compact(ages), func(age string) bool { return age == "" })
}

// RaiseAge raises the registrations that Details found in dispute, or the cover that tells of such a dispute.
func RaiseAge(in *record.Inbox, disputed record.History) {
	if len(disputed) > 0 {
		in.Raise(record.AlertAge, phrase.Say("alert.age"), disputed, func(r *record.Record) phrase.Phrase {
			if r.Kind == record.KindReferralReceived {
				return phrase.Join(phrase.Colon, phrase.Say("referral.from", "site", r.Field("from")), phrase.List(phrase.Or, sendersAges(r)))
			}
			return phrase.Join(phrase.Comma, phrase.Label("register.age", ageIn(r)), phrase.Label("register.born", birthIn(r)))
		})
	}
}
