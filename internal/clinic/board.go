package clinic

import (
	"cmp"
	"slices"
	"strings"
)

// Board gives the patients now in a ward, or in any ward if it is empty, most urgent first.
func Board(all []Summary, ward string) []Summary {
	board := []Summary{}
	for _, s := range all {
		if s.MergedInto == "" && s.InCare() && (ward == "" || s.InWard(ward)) {
			board = append(board, s)
		}
	}
	slices.SortFunc(board, func(a, b Summary) int {
		return cmp.Or(cmp.Compare(urgency(b.Triage.Category), urgency(a.Triage.Category)), strings.Compare(a.Key, b.Key))
	})
	return board
}
