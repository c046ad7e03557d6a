package record

import (
	"slices"

	"lifeboat/internal/model/event"
)

// overlap reports whether two records are of different terms, and the one in the lower term was both written and
// stamped later. Their order in history then says nothing.
func overlap(a, b *Record) bool {
	if b.Place().Term < a.Place().Term {
		return overlap(b, a)
	}
	return a.Position.Seq != 0 && a.Place().Term < b.Place().Term && a.Time > b.Time && a.Entry.Stamped >= b.Entry.Stamped
}

// dated reports whether the record is an outside system's, and says how far its server knew the history to have come.
// Those of releases up to 0.5.0 do not.
func (r *Record) dated() bool { return r.ByOutsider() && len(r.Entry.Seen.Essential) > 0 }

// resent reports whether the record is an outside system's that servers of more than one term have stamped.
func (r *Record) resent() bool { return len(r.Entry.SeenAgain) > 0 }

// skipsItsTerm reports whether an outside write is not known to follow the entry before it in its own term, as a resent
// one may not be once it is imported.
func (r *Record) skipsItsTerm() bool {
	if !r.dated() {
		return false
	}
	before := r.Entry.FirstStamp()
	_, accepted := r.Entry.VoidStamp()
	if before.Seq <= 1 || accepted {
		return false
	}
	before.Seq--
	return !r.Entry.Seen.Essential.Has(before)
}

// inTurnWith reports whether one server's stamps put two records in order.
func (r *Record) inTurnWith(other *Record) bool {
	return r.Place().Term == other.Place().Term && !r.resent() && (!r.skipsItsTerm() || r.Place().Before(other.Place()))
}

// strangerTo reports whether a record's server had not heard of one that is listed before it. It is known only
// of an undated outside write, and of one that had no room to name every term.
func (r *Record) strangerTo(other *Record) bool {
	return slices.ContainsFunc(r.unheard, func(u event.Unheard) bool { return u.Between(r.Place(), other.Place()) })
}

// followsOutsider reports whether an outside system's record is known to have been sent after another's.
func (r *Record) followsOutsider(other *Record) bool {
	if !r.dated() {
		return !overlap(other, r) && !r.strangerTo(other)
	}
	return r.Entry.Postdates(other.Entry) || r.Entry.Seen.Outdistances(other.Entry.FirstStamp().Term) && !overlap(other, r) && !r.strangerTo(other)
}

// mayPrecede reports whether a record that is taken to be later than one of another term could be the earlier.
func (k Knowledge) mayPrecede(r, other *Record) bool {
	term := other.Entry.FirstStamp().Term
	switch {
	case r == other || r.inTurnWith(other) || other.Position.Seq == 0 || r.Position.Seq == 0 || r.Entry.Postdates(other.Entry):
		return false
	case k.Saw(r, other) || r.DoneEarlier() || other.DoneEarlier():
		return false
	case overlap(other, r) || other.Written() > r.Written():
		return true
	}
	// The clocks agree on the order, and are believed only where the record could not have said that it knew of the other.
	return r.strangerTo(other) || !r.Entry.Seen.Outdistances(term) && (r.dated() || !r.ByOutsider())
}

// InDoubt gives each record that has the last word on some fact, and the nearest that says otherwise and could be later.
// The records are in order of care. A fact is read by one of some functions, and is empty if it is not given.
func (k Knowledge) InDoubt(ordered History, facts ...func(*Record) string) History {
	return ordered.DoubtedBy(k.mayPrecede, facts)
}

// DoubtedBy is inDoubt, for any reason why a record may precede another. It reuses the slice.
func (h History) DoubtedBy(mayPrecede func(r, other *Record) bool, facts []func(*Record) string) History {
	const weighed = 32 // the latest so many that give the fact
	doubted := map[*Record]bool{}
	for _, fact := range facts {
		latest, older := h.Latest(weighed, func(r *Record) bool { return fact(r) != "" })
		for _, old := range older { // one that any of the latest is known to follow has been settled
			if !slices.ContainsFunc(latest[:weighed], func(r *Record) bool { return !mayPrecede(r, old) }) {
				latest = append(latest, old)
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

// Latest gives the last so many records that pass a test, and the last of each term that has none among those. Both go backwards.
func (h History) Latest(most int, passes func(*Record) bool) (latest, older History) {
	var terms []event.Term
	for _, r := range slices.Backward(h) {
		met := slices.Contains(terms, r.Place().Term)
		if met && len(latest) == most || !passes(r) {
			continue
		}
		if !met {
			terms = append(terms, r.Place().Term)
		}
		if len(latest) < most {
			latest = append(latest, r)
		} else {
			older = append(older, r)
		}
	}
	return latest, older
}

// InOneTerm reports whether one server's stamps put all of the records in order.
func (h History) InOneTerm() bool {
	return !slices.ContainsFunc(h, func(r *Record) bool { return r.Place().Term != h[0].Place().Term || r.resent() || r.skipsItsTerm() })
}
