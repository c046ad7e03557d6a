package charts

import (
	"lifeboat/internal/core/history"
	"lifeboat/internal/format/directory"
	"lifeboat/internal/model/event"
)

// A Glance reads the entries of many short charts, on any goroutine, as they were at one moment. It is for the
// hundreds of blood units that a long stay names: in a rebuild each turn on the server's thread takes milliseconds.
type Glance struct {
	Weight func(event.Entity) int64 // about the memory of what Read would bring from the disk
	Read   func(event.Entity) ([]event.Entry, error)
}

// NewGlance reads charts with no standing. If lend is set, the directory's snapshot stands in for entries that have not come.
func NewGlance(h *history.History, read event.ChartReader, snapshot *directory.Snapshot, lend bool) Glance {
	known := h.Ledger.Known()
	extent := h.Extent
	return Glance{Weight: h.Ledger.View().FiledWeight, Read: func(entity event.Entity) ([]event.Entry, error) {
		entries, err := read(entity, nil)
		if merged, _, ok := snapshot.Lend(entity, entries, known, extent); ok && lend {
			entries = merged
		}
		return entries, err
	}}
}
