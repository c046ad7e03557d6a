package ledger

import (
	"iter"
	"slices"

	"lifeboat/internal/model/event"
)

// Versions is a version of each chart at one moment. It costs the ledger's thread one copy of a list of numbers.
// The zero value has no charts.
type Versions struct {
	entities []event.Entity
	versions []uint64
}

// Versions gives each chart a version that changes when its entries do.
func (l *Ledger) Versions() Versions {
	return Versions{entities: l.files.charts.all(), versions: slices.Clone(l.versions)}
}

// Since gives the entities whose charts have changed since an earlier moment of the same ledger.
func (v Versions) Since(earlier Versions) iter.Seq[event.Entity] {
	return func(yield func(event.Entity) bool) {
		for chart, version := range v.versions {
			var was uint64
			if chart < len(earlier.versions) {
				was = earlier.versions[chart]
			}
			if version != was && !yield(v.entities[chart]) {
				return
			}
		}
	}
}
