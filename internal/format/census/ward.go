package census

import (
	"slices"

	"lifeboat/internal/clinic/words"
)

// anyCarer is among the wards of a patient who is only perhaps back. Whichever ward next gives them care has them, which a
// Sequel could not otherwise tell. No phone takes it for its own.
const anyCarer = "(any that gives care)"

// LineWards gives what a list says of the wards that need the charts.
func (u Use) LineWards() []string {
	if u.Unsettled && len(u.Wards) > 0 {
		return append(slices.Clone(u.Wards), anyCarer)
	}
	return u.Wards
}

// NeededBy reports whether a ward's screens depend on a chart. One that names no ward, as blood in stock does, is every
// ward's, and a phone of no ward serves them all.
func (line Line) NeededBy(ward string) bool {
	same := func(other string) bool { return other == ward || words.WardKey(other) == words.WardKey(ward) }
	return ward == "" || len(line.Wards) == 0 || slices.ContainsFunc(line.Wards, same)
}
