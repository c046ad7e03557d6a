package clinic

import (
	"cmp"
	"encoding/json"
	"slices"
)

// impliedArrivals stands in for the registration of a merged wristband that has none, and was triaged after the patient
// had left. It does so only until a real arrival, move or discharge says more. Any other record on such a wristband may
// only have been a slip in the number.
func (s Site) impliedArrivals(p *person) history {
	merges := tail(p.of(KindMerge), leastReach)
	if len(merges) == 0 {
		return nil
	}
	comings := slices.DeleteFunc(p.of(KindRegister, KindMove, KindDischarge), func(r *Record) bool { return r.Kind != KindDischarge && !r.arrives(false) })
	if len(comings) == 0 || slices.ContainsFunc(comings, (*Record).Died) {
		return nil
	}
	left := slices.MaxFunc(comings, byTime)
	if left.Kind != KindDischarge {
		return nil
	}
	written := slices.MaxFunc(comings, func(a, b *Record) int { return cmp.Compare(a.Written(), b.Written()) }).Written()
	for _, r := range tail(p.of(KindTriage), leastReach) {
		if r.careTime() >= left.careTime() && r.Written() >= written && p.wasUnregistered(r, merges) {
			return history{r.asArrival(s.ward(r.ID))}
		}
	}
	return nil
}

// wasUnregistered reports whether a record is on a wristband that its author had not seen merged, and that had no record of place.
func (p person) wasUnregistered(r *Record, merges history) bool {
	knewMerge := func(by *Record) bool {
		return slices.ContainsFunc(merges, func(merge *Record) bool {
			from, into := merge.Merged()
			return (KeyOf(from) == r.band() || KeyOf(into) == r.band()) && by.goesBy(merge)
		})
	}
	placed := func(other *Record) bool { return other.band() == r.band() && !knewMerge(other) }
	return !knewMerge(r) && !slices.ContainsFunc(p.of(KindRegister, KindMove, KindDischarge), placed)
}

// asArrival gives a registration with a record's author and time of care.
func (r *Record) asArrival(ward string) *Record {
	r.statedTime() // which the copy remembers
	arrival := *r
	arrival.Kind = KindRegister
	arrival.Body, _ = json.Marshal(Place{Ward: ward}) // it cannot fail
	arrival.searched, arrival.index = false, nil
	return &arrival
}

// comings are the registrations, moves and discharges, with the arrivals that are implied.
func (p person) comings() history {
	return weave(p.of(KindRegister, KindMove, KindDischarge), p.implied)
}

// impliedReturns are those of the implied arrivals that follow a discharge.
func (p person) impliedReturns() history {
	return slices.DeleteFunc(slices.Clone(p.implied), func(r *Record) bool { return !slices.Contains(p.passage().changes, r) })
}
