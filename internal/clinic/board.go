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
		if s.OnBoard() && (ward == "" || s.InWard(ward)) {
			board = append(board, s)
		}
	}
	slices.SortFunc(board, func(a, b Summary) int {
		return cmp.Or(cmp.Compare(b.Urgency(), a.Urgency()), strings.Compare(a.Key, b.Key))
	})
	return board
}

// OnBoard reports whether a board lists the patient under this key.
func (sum Summary) OnBoard() bool { return sum.MergedInto == "" && sum.InCare() }

// Urgency is higher for those who come first on a board.
func (sum Summary) Urgency() int { return urgency(sum.Triage.Category) }
