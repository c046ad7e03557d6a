package census

import (
	"slices"

	"lifeboat/internal/clinic/words"
)

// NeededBy reports whether a ward's screens depend on a chart. One that names no ward, as blood in stock does, is every
// ward's, and a phone of no ward serves them all.
func (line Line) NeededBy(ward string) bool {
	same := func(other string) bool { return other == ward || words.WardKey(other) == words.WardKey(ward) }
	return ward == "" || len(line.Wards) == 0 || slices.ContainsFunc(line.Wards, same)
}
