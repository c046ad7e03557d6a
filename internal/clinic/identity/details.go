package identity

import (
	"slices"
	"strings"
	"time"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/clinic/words"
)

// Details folds a patient's registrations. Its blood group is only the last that was given. An age and a birth tell
// of one thing, so the later takes away the other if they cannot both stand. Given together, the age stays, as staff can mend that.
func (p *Person) Details(chart *stays.Chart) (id Identity) {
	fields := id.fields()
	givenBy := map[string]*record.Record{}
	var agedOn time.Time
	for _, r := range p.registrations(chart) {
		before := id
		id.Update(r)
		for name, old := range before.fields() {
			switch value := fields[name]; {
			case *value == *old:
			case words.IsUnknown(*value) && !words.IsUnknown(*old) && !withdraws(chart.Knowledge, r, givenBy[name], *value):
				*value = *old
			default:
				givenBy[name] = r
			}
		}
		if given := identityIn(r); given.Age != "" && given.Age == id.Age {
			agedOn = dayOf(r)
			if gainsays(id.Age, agedOn, id.Born, given.Born == "" && !r.Admits()) {
				id.Born = ""
			}
		} else if given.Born != "" && gainsays(id.Age, agedOn, id.Born, !r.Admits()) {
			id.Age = ""
		}
	}
	id.Complaint = Complaint(chart, chart.Last())
	return id
}

// withdraws reports whether a registration that gives a detail as unknown, or blank, means to take back what another gave.
func withdraws(k record.Knowledge, r, gave *record.Record, value string) bool {
	return value == "" && r.Band() == gave.Band() || !r.Admits() && k.WroteAfter(r, gave)
}

// registrations gives the patient's in the order in which they count, so that the last decides. Those of a wristband that has
// a name come after those of an unknown patient, whose age was a guess. Then this stay's come after earlier ones', and
// then the surviving wristband's after a duplicate's. A backdated change comes after all that its author had seen.
func (p *Person) registrations(chart *stays.Chart) record.History {
	all := chart.InCareOrder(p.Of(record.KindRegister))
	named := map[string]bool{}
	for _, r := range all {
		named[r.Band()] = named[r.Band()] || !words.IsUnknown(identityIn(r).Name)
	}
	var ranks [8]record.History
	for _, r := range all {
		identified := named[r.Band()] || slices.ContainsFunc(record.Tail(p.Knowledge.Merges, record.LeastReach), r.GoesBy)
		rank := 0
		for _, counts := range []bool{identified, chart.InLast(r), r.Band() == record.KeyOf(p.Survivor)} {
			rank *= 2
			if counts {
				rank++
			}
		}
		ranks[rank] = append(ranks[rank], r)
	}
	return chart.AsMended(slices.Concat(ranks[:]...))
}

func complaintOf(r *record.Record) string { return r.Field("complaint") }

// Complaint gives a stay's. Two merged charts' are both shown, the later first, until someone who has seen both gives one.
func Complaint(chart *stays.Chart, stay *stays.Stay) string {
	var standing record.History
	met := map[string]bool{}
	for _, r := range slices.Backward(stay.Ticking.Of(record.KindRegister)) {
		if met[r.Band()] || complaintOf(r) == "" && !r.Clears("complaint") {
			continue
		}
		met[r.Band()] = true
		if len(standing) == 0 || !chart.WroteAfter(standing[0], r) {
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
