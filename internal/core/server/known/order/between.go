package order

import (
	"iter"

	"lifeboat/internal/model/event"
)

// StampedFrom yields, in order, the counter and earliest stamp of each stamped event of one boot from an id up to a counter.
// It takes time only for the events that are stamped, however many are asked about.
func (x *Index) StampedFrom(first event.ID, last uint32) iter.Seq2[uint32, event.Position] {
	if b := x.boots[first.OfBoot()]; b != nil {
		return b.stamps(first.Counter, last)
	}
	return func(func(uint32, event.Position) bool) {}
}
