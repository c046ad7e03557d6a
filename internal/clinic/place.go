package clinic

import (
	"cmp"
	"slices"
	"strings"

	"lifeboat/internal/model/event"
)

// A Place is where a patient is.
type Place struct {
	Ward string `json:"ward"`
	Bed  string `json:"bed,omitempty"`
}

// Place reads where a register or move event puts a patient.
func (r *Record) Place() Place { return Place{Ward: r.Field("ward"), Bed: r.Field("bed")} }

// SameWard reports whether two names are one ward's, as 3, "Ward 3" and "ward-3" are.
func SameWard(a, b string) bool { return a == b || wardName(a) == wardName(b) }

// Among gives a Site's Staffed from the wards that have phones.
func Among(wards []string) func(ward string) bool {
	return func(ward string) bool {
		return slices.Contains(wards, ward) || slices.ContainsFunc(wards, func(one string) bool { return SameWard(one, ward) })
	}
}

func wardName(name string) string {
	return cmp.Or(strings.Trim(strings.TrimPrefix(strings.TrimSpace(Fold(name)), "ward"), " -_"), name)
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
	if i := slices.IndexFunc(p.history, alwaysRead); i >= 0 {
		j.to(Place{Ward: s.ward(p.history[i].ID)})
	}
	for _, r := range p.registrations() {
		j.to(r.Place())
	}
	return j
}

// alwaysRead is true of the records that can be taken for a chart's first. After a split, a fold of a few kinds may lack the real one.
func alwaysRead(r *Record) bool {
	return r.first || slices.Contains([]string{KindRegister, KindMove, KindDischarge, KindMerge, KindSplit, KindAcknowledge}, r.Kind)
}

// wardOfNewBand is where the wristband of an arrival was by itself, if its author knew nothing of the stay that a discharge ended.
func (s Site) wardOfNewBand(p person, arrival, discharge *Record) string {
	w := p.passage()
	own := func(r *Record) bool { return r.band() == arrival.band() }
	if arrival.implied || w.isAbout(arrival, discharge.band()) || w.ordered[slices.IndexFunc(w.ordered, own)] != arrival {
		return ""
	}
	return s.ward(p.history[slices.IndexFunc(p.history, func(r *Record) bool { return own(r) && alwaysRead(r) })].ID)
}

func (s Site) ward(id event.ID) string {
	if s.Ward == nil {
		return ""
	}
	return s.Ward(id)
}

// whereabouts gives the records that each say where the patient is now. A merge by itself moves and discharges nobody,
// so a wristband's registration is one of them if it disagrees with the rest, and nothing has been written knowing both.
func (p person) whereabouts(k knowledge) history {
	changes := p.passage().changes
	k.narrowDischarges = true
	current := k.current(changes)
	returned := current.of(KindRegister).last()
	rebanded := changes.of(KindRegister).last() // if it is under a new wristband, its author was shown no discharge
	current = slices.DeleteFunc(current, func(r *Record) bool {
		return r.Kind == KindDischarge && (returned != nil && returned.knew(r) && returned.comesBackFrom(r) ||
			rebanded != nil && rebanded.band() != r.band() && r.stampedBefore(rebanded) && rebanded.comesBackFrom(r))
	})
	if len(current.of(KindDischarge)) < len(current) {
		current = weave(current, p.passage().unsettled())
	}
	if len(k.merges) == 0 {
		return current
	}
	stays := p.untouchedStays(k, changes)
	all := slices.Concat(stays, current)
	wards := slices.DeleteFunc(slices.Clone(all), func(r *Record) bool { return r.Field("ward") == "" })
	if len(current.of(KindDischarge)) > 0 || wards.differ(func(r *Record) string { return wardName(r.Field("ward")) }) {
		return all
	}
	return current
}

// comesBackFrom is false of a registration that is dated before a discharge.
func (r *Record) comesBackFrom(discharge *Record) bool {
	return !r.doneEarlier() || discharge.careTime() <= r.careTime()
}

// untouchedStays gives the registration that placed each wristband that has no change of place, either of its own or since its merge.
func (p person) untouchedStays(k knowledge, changes history) (stays history) {
	touched := map[string]bool{}
	for _, r := range changes {
		touched[r.band()] = true
	}
	for _, merge := range k.merges {
		from, into := merge.Merged()
		knew := func(r *Record) bool { return r.goesBy(merge) && k.isAbout(r, KeyOf(from)) }
		if slices.ContainsFunc(tail(changes, reach(len(k.merges))), knew) {
			touched[KeyOf(from)] = true
			touched[KeyOf(into)] = true
		}
	}
	listed := map[string]int{}
	for _, r := range p.comings().of(KindRegister) {
		switch i, ok := listed[r.band()]; {
		case touched[r.band()]:
		case !ok:
			listed[r.band()] = len(stays)
			stays = append(stays, r)
		case r.Field("ward") != "":
			stays[i] = r
		}
	}
	return stays
}

// place follows moves and discharges. A patient is discharged only when no move is left that the discharge did not know of.
// A death stands whatever else is written.
func (in *inbox) place(k knowledge, p person, sum *Summary) {
	j := in.site.firstPlace(p)
	changes := p.passage().changes
	for i, r := range changes {
		if r.Kind == KindDischarge {
			continue
		}
		if i > 0 && changes[i-1].Kind == KindDischarge { // the bed was given up
			j.now.Bed = ""
			j.home.Bed = ""
			if r.Field("ward") == "" {
				j.to(Place{Ward: in.site.wardOfNewBand(p, r, changes[i-1])})
			}
		}
		j.to(r.Place())
	}
	current := history{p.passage().death}
	if current[0] == nil {
		current = p.whereabouts(k)
	}
	if len(changes) > 0 && changes.last().Kind == KindDischarge && len(current) > len(current.of(KindDischarge)) {
		for _, r := range current.of(KindMove, KindRegister) { // the stay that has not ended
			j.to(r.Place())
		}
	}
	sum.Place = j.now
	if j.home != j.now && j.home.Ward != "" {
		sum.Home = &j.home
	}
	if len(sum.Rivals) == 0 && p.passage().death == nil { // each rival is on their own ward's board
		current = weave(current, p.passage().arrivalsElsewhere(j))
	}
	if current.differ(destination) {
		in.raise(AlertPlace, "Records disagree on where this patient is", current, whereabouts)
		for _, r := range current.of(KindMove, KindRegister) {
			sum.Claimed = append(sum.Claimed, r.Field("ward"))
		}
	}
	if len(current) > 0 && len(current.of(KindDischarge)) == len(current) {
		sum.Discharged = current.last().Outcome()
	}
}

func whereabouts(r *Record) string { return placeInWords(r, r.Field("ward")) }

// destination is the same for records that differ only in how they spell a ward.
func destination(r *Record) string { return placeInWords(r, wardName(r.Field("ward"))) }

func placeInWords(r *Record, ward string) string {
	switch r.Kind {
	case KindDischarge:
		return joined(" ", "discharged", bracketed(r.Field("outcome")))
	case KindRegister:
		return joined(" ", "registered", labelled("in ward", ward))
	}
	return joined(" ", "moved", labelled("to ward", ward), labelled("bed", r.Field("bed")))
}
