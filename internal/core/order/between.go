package order

import (
	"iter"

	"lifeboat/internal/model/event"
)

// StampedFrom yields, in order, the counter and earliest stamp of each stamped event of one boot from an id up to a counter.
// It takes time only for the events that are stamped, however many are asked about.
func (x *Index) StampedFrom(first event.ID, last uint32) iter.Seq2[uint32, event.Position] {
	return func(yield func(uint32, event.Position) bool) {
		b := x.boots[first.OfBoot()]
		if b == nil {
			return
		}
		for n, _ := b.find(first.Counter); n < len(b.chunks) && b.bases[n] <= last; n++ {
			for i, at := range b.chunks[n].stamps() {
				if counter := b.bases[n] + i; counter >= first.Counter && counter <= last && !yield(counter, at) {
					return
				}
			}
		}
	}
}
