package clinic

import (
	"encoding/json"
	"slices"
)

// impliedArrivals stands in for the registration of each merged wristband that had none, and was triaged after the patient
// had left. Any other record on such a wristband may only have been a slip in the number.
func (s Site) impliedArrivals(p *person) (arrivals history) {
	merges := tail(p.of(KindMerge), leastReach)
	if len(merges) == 0 || len(p.of(KindDischarge)) == 0 {
		return nil
	}
	beforeMerges := func(r *Record) bool { return !slices.ContainsFunc(merges, r.goesBy) }
	comings := p.of(KindRegister, KindMove, KindDischarge)
	placed := map[string]bool{}
	for _, r := range comings {
		placed[r.band()] = placed[r.band()] || beforeMerges(r)
	}
	for _, r := range p.of(KindTriage) {
		if !placed[r.band()] && beforeMerges(r) && hadLeft(tail(comings, leastReach), r.careTime()) {
			placed[r.band()] = true
			arrivals = append(arrivals, r.asArrival(s.ward(r.ID)))
		}
	}
	return arrivals
}

// hadLeft reports whether the last arrival, move or discharge before a time is the discharge of a living patient.
func hadLeft(comings history, at int64) bool {
	var last *Record
	for _, r := range comings {
		if (r.Kind == KindDischarge || r.arrives(false)) && r.careTime() <= at && (last == nil || r.careTime() >= last.careTime()) {
			last = r
		}
	}
	return last != nil && last.Kind == KindDischarge && !slices.ContainsFunc(comings, (*Record).Died)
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
