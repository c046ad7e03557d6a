package review

import (
	"slices"

	"lifeboat/internal/format/share"
)

// LeftShares is those that KeepShares has stored, and that are still too few to decode. It is in order.
func (s *Salvager) LeftShares() (left []share.Held) {
	for _, gathered := range s.coded.symbols {
		for _, given := range slices.Concat(gathered.Proved, gathered.Doubted) {
			if s.left[traceKey(given)].Valid() {
				left = append(left, given)
			}
		}
	}
	slices.SortFunc(left, func(a, b share.Held) int { return a.Name().Compare(b.Name()) })
	return left
}
