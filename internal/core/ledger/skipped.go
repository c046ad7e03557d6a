package ledger

import (
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
)

// Skipped is the events with no stamp that their phones' later events show to have been written.
func (l *Ledger) Skipped() stretch.Ranges {
	var skipped []stretch.Range
	l.stamps.Skipped(func(first event.ID, last uint32) {
		r := stretch.Only(first)
		r.To = last
		skipped = append(skipped, r)
	})
	return stretch.RangesOf(skipped...)
}
