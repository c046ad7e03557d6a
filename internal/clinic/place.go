package clinic

import (
	"cmp"
	"slices"
	"strings"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
)

// A Place is where a patient is.
type Place struct {
	Ward string `json:"ward"`
	Bed  string `json:"bed,omitempty"`
}

// PlaceOf reads where a register or move event puts a patient.
func PlaceOf(r *record.Record) Place { return Place{Ward: r.Field("ward"), Bed: r.Field("bed")} }

// SameWard reports whether two names are one ward's, as 3, "Ward 3" and "ward-3" are.
func SameWard(a, b string) bool { return a == b || wardName(a) == wardName(b) }

// Among gives a Site's Staffed from the wards that have phones.
func Among(wards []string) func(ward string) bool {
	return func(ward string) bool {
		return slices.Contains(wards, ward) || slices.ContainsFunc(wards, func(one string) bool { return SameWard(one, ward) })
	}
}

func wardName(name string) string {
	return cmp.Or(strings.Trim(strings.TrimPrefix(strings.TrimSpace(words.Fold(name)), "ward"), " -_"), name)
}

// then applies a change of place. One that names no ward stays in the ward, and one that stays in the ward and names
// no bed keeps the bed.
func (p Place) then(next Place) Place {
	if next.Ward == "" || SameWard(next.Ward, p.Ward) {
		return Place{Ward: cmp.Or(next.Ward, p.Ward), Bed: cmp.Or(next.Bed, p.Bed)}
	}
	return next
}

// A journey is where a patient is, and the last place that they had in a ward with a phone. While they are somewhere
// with none, such as a theatre or a mistyped ward, that ward's board and bed stay theirs.
type journey struct {
	now, home Place
	staffed   func(ward string) bool
}

func (j *journey) to(next Place) {
	if next.Ward != "" && SameWard(next.Ward, j.home.Ward) {
		j.now = j.home
	}
	j.now = j.now.then(next)
	if j.now.Ward == "" || j.staffed == nil || j.staffed(j.now.Ward) {
		j.home = j.now
	}
}

// firstPlace is where the patient was registered or, failing that, the ward of whoever wrote first.
func (s Site) firstPlace(p person) journey {
	j := journey{staffed: s.Staffed}
	if i := slices.IndexFunc(p.History, alwaysRead); i >= 0 {
		j.to(Place{Ward: record.Site(s).WardOf(p.History[i].ID)})
	}
	for _, r := range p.registrations() {
		j.to(PlaceOf(r))
	}
	return j
}

// alwaysRead is true of the records that can be taken for a chart's first. After a split, a fold of a few kinds may lack the real one.
func alwaysRead(r *record.Record) bool {
	return r.First || slices.Contains([]string{record.KindRegister, record.KindMove, record.KindDischarge, record.KindMerge, record.KindSplit, record.KindAcknowledge}, r.Kind)
}

// wardOfNewBand is where the wristband of an arrival was by itself, if its author knew nothing of the stay that a discharge ended.
func (s Site) wardOfNewBand(p person, arrival, discharge *record.Record) string {
	w := p.passage()
	own := func(r *record.Record) bool { return r.Band() == arrival.Band() }
	if arrival.Implied || w.IsAbout(arrival, discharge.Band()) || w.ordered[slices.IndexFunc(w.ordered, own)] != arrival {
		return ""
	}
	return record.Site(s).WardOf(p.History[slices.IndexFunc(p.History, func(r *record.Record) bool { return own(r) && alwaysRead(r) })].ID)
}

// whereabouts gives the records that each say where the patient is now. A merge by itself moves and discharges nobody,
// so a wristband's registration is one of them if it disagrees with the rest, and nothing has been written knowing both.
func (p person) whereabouts(k record.Knowledge) record.History {
	changes := p.passage().changes
	k.NarrowDischarges = true
	current := k.Current(changes)
	returned := current.Of(record.KindRegister).Last()
	rebanded := changes.Of(record.KindRegister).Last() // if it is under a new wristband, its author was shown no discharge
	current = slices.DeleteFunc(current, func(r *record.Record) bool {
		return r.Kind == record.KindDischarge && (returned != nil && returned.Knew(r) && comesBackFrom(returned, r) ||
			rebanded != nil && rebanded.Band() != r.Band() && r.StampedBefore(rebanded) && comesBackFrom(rebanded, r))
	})
	if len(current.Of(record.KindDischarge)) < len(current) {
		current = record.Weave(current, p.passage().unsettled())
	}
	if len(k.Merges) == 0 {
		return current
	}
	stays := p.untouchedStays(k, changes)
	all := slices.Concat(stays, current)
	wards := slices.DeleteFunc(slices.Clone(all), func(r *record.Record) bool { return r.Field("ward") == "" })
	if len(current.Of(record.KindDischarge)) > 0 || wards.Differ(func(r *record.Record) string { return wardName(r.Field("ward")) }) {
		return all
	}
	return current
}

// comesBackFrom is false of a registration that is dated before a discharge.
func comesBackFrom(r *record.Record, discharge *record.Record) bool {
	return !r.DoneEarlier() || discharge.CareTime() <= r.CareTime()
}

// untouchedStays gives the registration that placed each wristband that has no change of place, either of its own or since its merge.
func (p person) untouchedStays(k record.Knowledge, changes record.History) (stays record.History) {
	touched := map[string]bool{}
	for _, r := range changes {
		touched[r.Band()] = true
	}
	for _, merge := range k.Merges {
		from, into := merge.Merged()
		knew := func(r *record.Record) bool { return r.GoesBy(merge) && k.IsAbout(r, record.KeyOf(from)) }
		if slices.ContainsFunc(record.Tail(changes, record.Reach(len(k.Merges))), knew) {
			touched[record.KeyOf(from)] = true
			touched[record.KeyOf(into)] = true
		}
	}
	listed := map[string]int{}
	for _, r := range p.comings().Of(record.KindRegister) {
		switch i, ok := listed[r.Band()]; {
		case touched[r.Band()]:
		case !ok:
			listed[r.Band()] = len(stays)
			stays = append(stays, r)
		case r.Field("ward") != "":
			stays[i] = r
		}
	}
	return stays
}

// place follows moves and discharges. A patient is discharged only when no move is left that the discharge did not know of.
// A death stands whatever else is written.
func place(in *record.Inbox, k record.Knowledge, p person, sum *Summary) {
	j := Site(in.Site).firstPlace(p)
	changes := p.passage().changes
	for i, r := range changes {
		if r.Kind == record.KindDischarge {
			continue
		}
		if i > 0 && changes[i-1].Kind == record.KindDischarge { // the bed was given up
			j.now.Bed = ""
			j.home.Bed = ""
			if r.Field("ward") == "" {
				j.to(Place{Ward: Site(in.Site).wardOfNewBand(p, r, changes[i-1])})
			}
		}
		j.to(PlaceOf(r))
	}
	current := record.History{p.passage().death}
	if current[0] == nil {
		current = p.whereabouts(k)
	}
	if len(changes) > 0 && changes.Last().Kind == record.KindDischarge && len(current) > len(current.Of(record.KindDischarge)) {
		for _, r := range current.Of(record.KindMove, record.KindRegister) { // the stay that has not ended
			j.to(PlaceOf(r))
		}
	}
	sum.Place = j.now
	if j.home != j.now && j.home.Ward != "" {
		sum.Home = &j.home
	}
	if len(sum.Rivals) == 0 && p.passage().death == nil { // each rival is on their own ward's board
		current = record.Weave(current, p.passage().arrivalsElsewhere(j))
	}
	if current.Differ(destination) {
		in.Raise(record.AlertPlace, "Records disagree on where this patient is", current, whereabouts)
		for _, r := range current.Of(record.KindMove, record.KindRegister) {
			sum.Claimed = append(sum.Claimed, r.Field("ward"))
		}
	}
	if len(current) > 0 && len(current.Of(record.KindDischarge)) == len(current) {
		sum.Discharged = OutcomeOf(current.Last())
	}
}

func whereabouts(r *record.Record) string { return placeInWords(r, r.Field("ward")) }

// destination is the same for records that differ only in how they spell a ward.
func destination(r *record.Record) string { return placeInWords(r, wardName(r.Field("ward"))) }

func placeInWords(r *record.Record, ward string) string {
	switch r.Kind {
	case record.KindDischarge:
		return words.Joined(" ", "discharged", words.Bracketed(r.Field("outcome")))
	case record.KindRegister:
		return words.Joined(" ", "registered", words.Labelled("in ward", ward))
	}
	return words.Joined(" ", "moved", words.Labelled("to ward", ward), words.Labelled("bed", r.Field("bed")))
}
