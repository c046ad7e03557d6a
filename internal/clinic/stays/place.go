package stays

import (
	"cmp"
	"slices"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
	"lifeboat/internal/model/phrase"
)

// A Place is where a patient is.
type Place struct {
	Ward string `json:"ward"`
	Bed  string `json:"bed,omitempty"`
}

// PlaceOf reads where a register or move event puts a patient.
func PlaceOf(r *record.Record) Place { return Place{Ward: r.Field("ward"), Bed: r.Field("bed")} }

// SameWard reports whether two names are one ward's, as 3, "Ward 3" and "ward-3" are.
func SameWard(a, b string) bool { return a == b || WardKey(a) == WardKey(b) }

// Among gives a Site's Staffed from the wards that have phones.
func Among(wards []string) func(ward string) bool {
	return func(ward string) bool {
		return slices.Contains(wards, ward) || slices.ContainsFunc(wards, func(one string) bool { return SameWard(one, ward) })
	}
}

// WardKey is the form in which the names of wards are compared.
func WardKey(name string) string { return words.WardKey(name) }

// Then applies a change of place. One that names no ward stays in the ward, and one that stays in the ward and names
// no bed keeps the bed.
func (p Place) Then(next Place) Place {
	if next.Ward == "" || SameWard(next.Ward, p.Ward) {
		return Place{Ward: cmp.Or(next.Ward, p.Ward), Bed: cmp.Or(next.Bed, p.Bed)}
	}
	return next
}

// A journey is where a patient is, and the last place that they had in a ward with a phone. While they are somewhere
// with none, such as a theatre or a mistyped ward, that ward's board and bed stay theirs.
type journey struct {
	lastOfStay []Place // where each stay so far left the patient
	now, home  Place
	staffed    func(ward string) bool
	arrival    *record.Record // it put the patient in their ward
	left       []Departure
}

// A Departure is a patient's leaving a ward, which is empty if they were in none.
type Departure struct {
	Ward string
	By   *record.Record
}

// Departures gives the wards that the patient has left, whether or not a record named those.
func (c *Chart) Departures(site record.Site) []Departure { return c.journey(site).left }

func (j *journey) to(next Place, by *record.Record) {
	if j.arrival == nil || next.Ward != "" && !SameWard(next.Ward, j.now.Ward) {
		if j.arrival != nil && j.arrival != by {
			j.left = append(j.left, Departure{Ward: j.now.Ward, By: by})
		}
		j.arrival = by
	}
	if next.Ward != "" && SameWard(next.Ward, j.home.Ward) {
		j.now = j.home
	}
	j.now = j.now.Then(next)
	if j.now.Ward == "" || j.staffed == nil || j.staffed(j.now.Ward) {
		j.home = j.now
	}
}

// PlaceInWords says where a registration, a move or a discharge leaves the patient.
func PlaceInWords(r *record.Record) phrase.Phrase {
	ward := r.Field("ward")
	switch r.Kind {
	case record.KindDischarge:
		return phrase.Join(" ", phrase.Say("place.discharged"), phrase.Bracketed(phrase.Term("outcome", r.Field("outcome"))))
	case record.KindRegister:
		return phrase.Join(" ", phrase.Say("place.registered"), phrase.Label("place.inWard", ward))
	}
	return phrase.Join(" ", phrase.Say("place.moved"), phrase.Label("place.toWard", ward), phrase.Label("place.bed", r.Field("bed")))
}
