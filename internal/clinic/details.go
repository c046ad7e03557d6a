package clinic

import (
	"slices"
	"strings"
)

// identity folds a patient's registrations. Its blood group is only the last that was given.
func (p person) identity() (id Identity) {
	w := p.passage()
	fields := id.fields()
	givenBy := map[string]*Record{}
	for _, r := range p.registrations() {
		before := id
		id.Update(r)
		for name, old := range before.fields() {
			switch value := fields[name]; {
			case *value == *old:
			case isUnknown(*value) && !isUnknown(*old) && !w.withdraws(r, givenBy[name], *value):
				*value = *old
			default:
				givenBy[name] = r
			}
		}
	}
	id.Complaint = p.complaint()
	return id
}

// withdraws reports whether a registration that gives a detail as unknown, or blank, means to take back what another gave.
func (k knowledge) withdraws(r, gave *Record, value string) bool {
	return value == "" && r.band() == gave.band() || !r.admits() && k.wroteAfter(r, gave)
}

// registrations gives the register events so that the last decides: this stay's after earlier ones', and then the
// survivor's after a duplicate's, which only fill blanks.
func (p person) registrations() history {
	w := p.passage()
	band := KeyOf(p.survivor)
	var ranks [4]history
	for _, r := range w.ordered.of(KindRegister) {
		rank := 0
		if w.endOf(r) == nil {
			rank += 2
		}
		if r.band() == band {
			rank++
		}
		ranks[rank] = append(ranks[rank], r)
	}
	return slices.Concat(ranks[:]...)
}

func complaintOf(r *Record) string { return r.Field("complaint") }

// complaint is this stay's. Two merged charts' are both shown, the later first, until someone who has seen both gives one.
func (p person) complaint() string {
	w := p.passage()
	var standing history
	met := map[string]bool{}
	for _, r := range slices.Backward(p.ofThisStay(w.ordered.of(KindRegister))) {
		if met[r.band()] || complaintOf(r) == "" && !r.clears("complaint") {
			continue
		}
		met[r.band()] = true
		if len(standing) == 0 || !w.wroteAfter(standing[0], r) {
			standing = append(standing, r)
		}
	}
	slices.Reverse(standing)
	complaints := standing.values(complaintOf)
	slices.Reverse(complaints)
	if known := slices.DeleteFunc(slices.Clone(complaints), isUnknown); len(known) > 0 {
		return strings.Join(known, "; ")
	}
	return joined("; ", complaints...)
}
