package ledger

import (
	"iter"

	"lifeboat/internal/model/event"
)

// StampedFrom yields, in order, the counter and earliest stamp of each stamped event of one boot from an id up to a counter.
func (l *Ledger) StampedFrom(first event.ID, last uint32) iter.Seq2[uint32, event.Position] {
	return l.stamps.StampedFrom(first, last)
}
