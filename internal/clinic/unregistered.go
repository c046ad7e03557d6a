package clinic

import (
	"encoding/json"
	"slices"
)

// impliedArrivals stands in for the registration of each merged wristband that had care, and no record of place.
// Its patient was on a board before the merge, so another wristband's discharge must not end their stay.
func (s Site) impliedArrivals(p *person) (arrivals history) {
	merges := tail(p.of(KindMerge), leastReach)
	if len(merges) == 0 || len(p.of(KindDischarge)) == 0 {
		return nil
	}
	placed := map[string]bool{}
	for _, r := range p.of(KindRegister, KindMove, KindDischarge) {
		placed[r.band()] = placed[r.band()] || !slices.ContainsFunc(merges, r.goesBy)
	}
	for _, r := range p.history {
		if key := r.beginsCareOf(); key != "" && !placed[KeyOf(key)] && p.family.wearer(key) == p {
			placed[KeyOf(key)] = true
			arrivals = append(arrivals, r.asArrival(key, s.ward(r.ID)))
		}
	}
	return arrivals
}

// beginsCareOf gives the key whose care may begin with a record. It goes only by records that every fold reads.
func (r *Record) beginsCareOf() string {
	switch {
	case !r.stands():
	case r.Kind == KindSplit && len(r.moved()) > 0:
		_, into := r.Merged()
		return into
	case r.first && r.movable() && r.refiled == "":
		return r.Key(PatientType)
	}
	return ""
}

// asArrival gives a registration with a record's author and time.
func (r *Record) asArrival(key, ward string) *Record {
	arrival := *r
	arrival.Kind = KindRegister
	arrival.Body, _ = json.Marshal(Place{Ward: ward}) // it cannot fail
	arrival.searched, arrival.index, arrival.atRead, arrival.at = false, nil, false, 0
	arrival.refileTo(key)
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
