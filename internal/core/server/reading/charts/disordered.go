package charts

import (
	"slices"

	"lifeboat/internal/model/event"
)

// stretchesInDoubt are the first and last positions of each stretch that a phone may put in another order by itself.
type stretchesInDoubt [][2]event.Position

func (s stretchesInDoubt) has(at event.Position) bool {
	return slices.ContainsFunc(s, func(ends [2]event.Position) bool { return !at.Before(ends[0]) && !ends[1].Before(at) })
}

// disordered leaves out of an order each position that follows only earlier ones, and precedes only later ones. A phone has
// that in its place already, and one late entry would otherwise have every answer about a long stay list thousands.
func disordered(order []event.Position, doubted stretchesInDoubt) (needed []event.Position) {
	least := slices.Clone(order) // from each on
	for i := len(least) - 2; i >= 0; i-- {
		if least[i+1].Before(least[i]) {
			least[i] = least[i+1]
		}
	}
	var greatest event.Position // so far
	for i, at := range order {
		rises := greatest.Before(at)
		if !rises || i+1 < len(order) && !at.Before(least[i+1]) || doubted.has(at) {
			needed = append(needed, at)
		}
		if rises {
			greatest = at
		}
	}
	return needed
}
