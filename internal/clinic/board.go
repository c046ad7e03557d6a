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

// Foremost picks at most so many alerts of each kind, in the order that they had: open ones before those that were
// acknowledged, and new ones before old.
func Foremost(alerts []Alert, ofAKind int) []Alert {
	if len(alerts) <= ofAKind {
		return alerts
	}
	ranked := make([]*Alert, len(alerts))
	for i := range alerts {
		ranked[i] = &alerts[i]
	}
	slices.SortStableFunc(ranked, func(a, b *Alert) int { return cmp.Compare(b.Time, a.Time) })
	picked := map[*Alert]bool{}
	counts := map[string]int{}
	for _, acknowledged := range []bool{false, true} {
		for _, a := range ranked {
			if a.Acknowledged == acknowledged && counts[a.Kind] < ofAKind {
				counts[a.Kind]++
				picked[a] = true
			}
		}
	}
	foremost := make([]Alert, 0, len(picked))
	for i := range alerts {
		if picked[&alerts[i]] {
			foremost = append(foremost, alerts[i])
		}
	}
	return foremost
}
