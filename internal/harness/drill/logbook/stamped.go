package logbook

import (
	"slices"

	"lifeboat/internal/model/event"
)

// StampedBefore gives, for each of some times, the positions that are known to have been stamped by then. Positions
// are dense, so a receipt for one shows that all before it in its term were stamped too.
func (b *Book) StampedBefore(times []float64) map[float64]event.Spans {
	times = slices.Compact(slices.Sorted(slices.Values(times)))
	highest := make([]map[event.Term]uint32, len(times)+1) // of the receipts that came just before each time
	for i := range highest {
		highest[i] = map[event.Term]uint32{}
	}
	b.Each(func(boot *Boot) {
		for _, w := range boot.Writes {
			if w.Position.Term != 0 {
				next, _ := slices.BinarySearch(times, w.Stamped)
				highest[next][w.Position.Term] = max(highest[next][w.Position.Term], w.Position.Seq)
			}
		}
	})
	stamped := map[float64]event.Spans{}
	var soFar event.Spans
	for i, t := range times {
		for term, seq := range highest[i] {
			soFar = soFar.Union(event.Spans{{Term: term, From: 1, To: seq}})
		}
		stamped[t] = soFar
	}
	return stamped
}
