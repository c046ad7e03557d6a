package ledger

import (
	"iter"

	"lifeboat/internal/model/event"
)

// Versions is where every chart had got to at one moment. The zero value has no charts.
type Versions struct{ view *View }

// Versions is as cheap to take as a view.
func (l *Ledger) Versions() Versions { return Versions{l.View()} }

// Since gives the entities whose charts may have changed since an earlier moment of the same ledger.
func (v Versions) Since(earlier Versions) iter.Seq[event.Entity] {
	return func(yield func(event.Entity) bool) {
		if v.view == nil {
			return
		}
		var mark Mark
		if earlier.view != nil {
			mark = earlier.view.Since(Mark{}).Mark
		}
		given, more := map[event.Entity]bool{}, true
		_ = v.view.Since(mark).Charts(func(entity event.Entity) { // after an error, the ledger is opened again
			more = more && (given[entity] || yield(entity))
			given[entity] = true
		})
	}
}
