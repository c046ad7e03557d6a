package roster

import (
	"iter"
	"slices"
)

// Wards gives the wards that some phones belong to, each once and in order. A revoked phone belongs to none.
func Wards(members iter.Seq[Member]) (wards []string) {
	for m := range members {
		if m.Ward != "" && !m.Revoked && !slices.Contains(wards, m.Ward) {
			wards = append(wards, m.Ward)
		}
	}
	slices.Sort(wards)
	return wards
}
