package clinic

import "slices"

// History is in the order of terms. That is not the order of writing where two servers led at once, or one's clock was
// wrong. This file says what is known of the order of two records in different terms.

// overlap reports whether two records are of different terms, and the one in the lower term was both written and
// stamped later. Their order in history then says nothing.
func overlap(a, b *Record) bool {
	if b.place().Term < a.place().Term {
		return overlap(b, a)
	}
	return a.Position.Seq != 0 && a.place().Term < b.place().Term && a.Time > b.Time && a.entry.Stamped >= b.entry.Stamped
}

// dated reports whether the record is an outside system's, and says how far its server knew the history to have come.
// Those of releases up to 0.5.0 do not.
func (r *Record) dated() bool { return r.byOutsider() && len(r.entry.Seen.Essential) > 0 }

// resent reports whether the record is an outside system's that servers of more than one term have stamped.
func (r *Record) resent() bool { return len(r.entry.SeenAgain) > 0 }

// skipsItsTerm reports whether an outside write is not known to follow the entry before it in its own term, as a resent
// one may not be once it is imported.
func (r *Record) skipsItsTerm() bool {
	if !r.dated() {
		return false
	}
	before := r.place()
	_, accepted := r.entry.VoidStamp()
	if before.Seq <= 1 || accepted {
		return false
	}
	before.Seq--
	return !r.entry.Seen.Essential.Has(before)
}

// inTurnWith reports whether one server's stamps put two records in order.
func (r *Record) inTurnWith(other *Record) bool {
	return r.place().Term == other.place().Term && !r.resent() && (!r.skipsItsTerm() || r.place().Before(other.place()))
}

// strangerTo reports whether an undated outside write's server had not heard of the term of one that is listed before it.
func (r *Record) strangerTo(other *Record) bool {
	return slices.Contains(r.unheard, other.place().Term)
}

// followsOutsider reports whether an outside system's record is known to have been sent after another's.
func (r *Record) followsOutsider(other *Record) bool {
	if !r.dated() {
		return !overlap(other, r) && !r.strangerTo(other)
	}
	return r.entry.Postdates(other.entry) || r.entry.Seen.Outdistances(other.place().Term) && !overlap(other, r)
}

// mayPrecede reports whether a record that is taken to be later than one of another term could be the earlier.
func (k knowledge) mayPrecede(r, other *Record) bool {
	term := other.place().Term
	switch {
	case r == other || r.inTurnWith(other) || other.Position.Seq == 0 || r.Position.Seq == 0 || r.entry.Postdates(other.entry):
		return false
	case k.saw(r, other) || r.doneEarlier() || other.doneEarlier():
		return false
	case overlap(other, r) || other.Written() > r.Written():
		return true
	}
	// The clocks agree on the order, and are believed only where the record could not have said that it knew of the other.
	return !r.entry.Seen.Outdistances(term) && (r.dated() || !r.byOutsider() || r.strangerTo(other))
}

// inDoubt gives each record that has the last word on some fact, and the nearest that says otherwise and could be later.
// The records are in order of care. A fact is read by one of some functions, and is empty if it is not given.
func (k knowledge) inDoubt(ordered history, facts ...func(*Record) string) history {
	return ordered.doubtedBy(k.mayPrecede, facts)
}

// doubtedBy is inDoubt, for any reason why a record may precede another. It reuses the slice.
func (h history) doubtedBy(mayPrecede func(r, other *Record) bool, facts []func(*Record) string) history {
	const weighed = readingsKept / 2 // so that an abridged chain has them, even if some are struck
	doubted := map[*Record]bool{}
	for _, fact := range facts {
		var latest history
		for i := len(h) - 1; i >= 0 && len(latest) < weighed; i-- {
			if fact(h[i]) != "" {
				latest = append(latest, h[i])
			}
		}
		rival := func(r *Record) bool { return mayPrecede(latest[0], r) && fact(r) != fact(latest[0]) }
		if i := slices.IndexFunc(latest, rival); i >= 0 {
			doubted[latest[0]] = true
			doubted[latest[i]] = true
		}
	}
	return slices.DeleteFunc(h, func(r *Record) bool { return !doubted[r] })
}

func (h history) inOneTerm() bool {
	return !slices.ContainsFunc(h, func(r *Record) bool { return r.place().Term != h[0].place().Term || r.resent() || r.skipsItsTerm() })
}

const twoServers = "Two servers took these, so it is not certain which is the later"

// vitalsInDoubt raises the latest reading of each sign, if another term has one that could be later.
func (in *inbox) vitalsInDoubt(k knowledge, vitals history) {
	if vitals.inOneTerm() {
		return
	}
	if doubted := k.inDoubt(k.inCareOrder(vitals), signFacts()...); len(doubted) > 0 {
		in.raise(AlertOrder, twoServers, doubted, describeVitals)
	}
}

func signFacts() (facts []func(*Record) string) {
	for _, m := range measures {
		facts = append(facts, m.quicklyIn)
	}
	return facts
}

// detailsInDoubt does the same for what registrations give, where no other alert would.
func (in *inbox) detailsInDoubt(k knowledge, p person) {
	registrations := p.ofThisStay(p.registrations())
	if registrations.inOneTerm() {
		return
	}
	band := registrations.last().band()
	registrations = slices.DeleteFunc(registrations, func(r *Record) bool { return r.band() != band })
	field := func(name string) func(*Record) string { return func(r *Record) string { return r.Field(name) } }
	details := k.inDoubt(slices.Clone(registrations), givenOrCleared("complaint"), givenOrCleared("alias"))
	var places history
	if len(p.passage().changes) == 0 {
		places = k.inDoubt(slices.Clone(registrations), func(r *Record) string { return wardName(r.Field("ward")) }, field("bed"))
	}
	doubted := slices.DeleteFunc(registrations, func(r *Record) bool { return !slices.Contains(details, r) && !slices.Contains(places, r) })
	var remedy []string
	if len(details) > 0 {
		remedy = append(remedy, "what is right under Details")
	}
	if len(places) > 0 {
		remedy = append(remedy, "a move to the right ward and bed")
	}
	if len(doubted) > 0 {
		in.raise(AlertOrder, twoServers, doubted, (*Record).Describe).Remedy = "Record " + joined(", and ", remedy...) + " to settle it."
	}
}

// givenOrCleared reads a detail as a fact, which taking it away is too.
func givenOrCleared(name string) func(*Record) string {
	return func(r *Record) string {
		if r.Field(name) == "" && r.clears(name) {
			return " " // which no value is
		}
		return r.Field(name)
	}
}
