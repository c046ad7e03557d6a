package pool

import (
	"iter"

	"lifeboat/internal/model/event"
)

// A Range is consecutive writes of one boot of one phone.
type Range struct {
	First event.ID
	Last  uint32 // the counter of the last
}

// IDs yields every write in some ranges.
func IDs(ranges []Range) iter.Seq[event.ID] {
	return func(yield func(event.ID) bool) {
		for _, r := range ranges {
			for id := r.First; id.Counter <= r.Last; id.Counter++ {
				if !yield(id) {
					return
				}
			}
		}
	}
}
