package clinic

import (
	"slices"
	"strings"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
)

// identity folds a patient's registrations. Its blood group is only the last that was given.
func (p person) identity() (id Identity) {
	w := p.stays
	fields := id.fields()
	givenBy := map[string]*record.Record{}
	for _, r := range p.registrations() {
		before := id
		id.Update(r)
		for name, old := range before.fields() {
			switch value := fields[name]; {
			case *value == *old:
			case words.IsUnknown(*value) && !words.IsUnknown(*old) && !withdraws(w.Knowledge, r, givenBy[name], *value):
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
func withdraws(k record.Knowledge, r, gave *record.Record, value string) bool {
	return value == "" && r.Band() == gave.Band() || !r.Admits() && k.WroteAfter(r, gave)
}

// registrations gives the register events so that the last decides: this stay's after earlier ones', and then the
// survivor's after a duplicate's, which only fill blanks.
func (p person) registrations() record.History {
	w := p.stays
	band := record.KeyOf(p.survivor)
	var ranks [4]record.History
	for _, r := range w.InCareOrder(p.Of(record.KindRegister)) {
		rank := 0
		if w.InLast(r) {
			rank += 2
		}
		if r.Band() == band {
			rank++
		}
		ranks[rank] = append(ranks[rank], r)
	}
	return slices.Concat(ranks[:]...)
}

func complaintOf(r *record.Record) string { return r.Field("complaint") }

// complaint is this stay's. Two merged charts' are both shown, the later first, until someone who has seen both gives one.
func (p person) complaint() string {
	w := p.stays
	var standing record.History
	met := map[string]bool{}
	for _, r := range slices.Backward(w.Last().Landmarks.Of(record.KindRegister)) {
		if met[r.Band()] || complaintOf(r) == "" && !r.Clears("complaint") {
			continue
		}
		met[r.Band()] = true
		if len(standing) == 0 || !w.WroteAfter(standing[0], r) {
			standing = append(standing, r)
		}
	}
	slices.Reverse(standing)
	complaints := standing.Values(complaintOf)
	slices.Reverse(complaints)
	if known := slices.DeleteFunc(slices.Clone(complaints), words.IsUnknown); len(known) > 0 {
		return strings.Join(known, "; ")
	}
	return words.Joined("; ", complaints...)
}
