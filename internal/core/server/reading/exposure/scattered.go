package exposure

import (
	"slices"

	"lifeboat/internal/core/server/known/history"
	"lifeboat/internal/core/server/safety/shareplan"
	"lifeboat/internal/model/event"
)

// phonesForScattered is how many of some phones it takes, whichever they are, to bring back what is left of the pages
// that are full of holes. No sync brings that to a phone, and little of it is coded. It is zero if there is none.
func (f Facts) phonesForScattered(counted []string, tally *shareplan.Tally) int {
	h := f.History
	left := h.Scattered(history.FewSpans).Minus(tally.Sound()).Minus(h.Runs.Apart())
	if h.Ledger.CountHeld(left) == 0 {
		return 0
	}
	var sets []event.Spans
	for _, p := range f.Phones {
		if _, counts := slices.BinarySearch(counted, p.Name); counts {
			sets = append(sets, p.Whole.Union(p.InRemnants).Intersect(left))
		}
	}
	needed := len(counted) + 1
	for _, layer := range shareplan.LayersOf(sets, len(counted)) {
		if h.Ledger.CountHeld(left.Minus(layer)) > 0 {
			break
		}
		needed--
	}
	return needed
}
