package clinic

import (
	"cmp"
	"strings"
)

// A Place is where a patient is.
type Place struct {
	Ward string `json:"ward"`
	Bed  string `json:"bed,omitempty"`
}

// Place reads where a register or move event puts a patient.
func (r *Record) Place() Place { return Place{Ward: r.Field("ward"), Bed: r.Field("bed")} }

// SameWard reports whether two names are one ward's, as 3, "Ward 3" and "ward-3" are.
func SameWard(a, b string) bool { return wardName(a) == wardName(b) }

func wardName(name string) string {
	return cmp.Or(strings.Trim(strings.TrimPrefix(strings.ToLower(name), "ward"), " -_"), name)
}

// then applies a change of place. One that names no ward stays in the ward.
func (p Place) then(next Place) Place {
	if next == (Place{}) {
		return p
	}
	return Place{Ward: cmp.Or(next.Ward, p.Ward), Bed: next.Bed}
}

// firstPlace is where the patient was registered or, failing that, the ward of whoever wrote first.
func (s Site) firstPlace(p person) (place Place) {
	if s.Ward != nil && len(p.history) > 0 {
		place.Ward = s.Ward(p.history[0].ID)
	}
	for _, r := range p.registrations() {
		next := r.Place()
		if SameWard(next.Ward, place.Ward) {
			next.Bed = cmp.Or(next.Bed, place.Bed)
		}
		place = place.then(next)
	}
	return place
}

// changesOfPlace gives the moves and discharges, and each return: a patient who had left, and was registered again
// under a new key.
func (p person) changesOfPlace() (changes history) {
	known := map[string]bool{}
	for _, r := range p.witness().inCareOrder(p.of(KindRegister, KindMove, KindDischarge)) {
		key, left := r.Key(PatientType), len(changes) > 0 && changes.last().Kind == KindDischarge
		if r.Kind != KindRegister || left && !known[key] {
			changes = append(changes, r)
		}
		known[key] = true
	}
	return changes
}

// place follows moves and discharges. A patient is discharged only when no move is left that the discharge did not know of.
func (in *inbox) place(w witness, place Place, changes history) (_ Place, discharged string) {
	for _, r := range changes.of(KindMove, KindRegister) {
		place = place.then(r.Place())
	}
	current := w.current(changes)
	if current.differ(destination) {
		in.raise(AlertPlace, "Records disagree on where this patient is", current, whereabouts)
	}
	if len(current) > 0 && len(current.of(KindDischarge)) == len(current) {
		discharged = cmp.Or(current.last().Field("outcome"), "discharged")
	}
	return place, discharged
}

func whereabouts(r *Record) string { return placeInWords(r, r.Field("ward")) }

// destination is the same for records that differ only in how they spell a ward.
func destination(r *Record) string { return placeInWords(r, wardName(r.Field("ward"))) }

func placeInWords(r *Record, ward string) string {
	switch r.Kind {
	case KindDischarge:
		return joined(" ", "discharged", bracketed(r.Field("outcome")))
	case KindRegister:
		return joined(" ", "registered again", labelled("in ward", ward))
	}
	return joined(" ", "moved", labelled("to ward", ward), labelled("bed", r.Field("bed")))
}
