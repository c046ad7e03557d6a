package ledger

import "lifeboat/internal/event"

// ChartsWithHoles is like Charts, but keeps the entries whose bodies are missing or whose place is not known.
func (v *View) ChartsWithHoles() func(event.Entity) ([]event.Entry, error) {
	stamps := v.Stamps()
	return func(entity event.Entity) ([]event.Entry, error) {
		entries, err := stamps(entity)
		return v.order.Arrange(entries), err
	}
}

// Named is every entity that the ledger has met, even since the view was taken. It must not be changed.
func (v *View) Named() []event.Entity { return v.files.charts.all() }
