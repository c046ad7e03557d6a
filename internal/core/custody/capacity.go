package custody

import (
	"math"
	"slices"

	"lifeboat/internal/model/event"
)

// fillable is the percentage of a phone's room that pages can fill before it may decline the copies of new writes.
const fillable = 75

// Capacity is the most bytes of pages that phones with the given rooms can keep safe.
func Capacity(rooms []int64) int64 {
	filled := make([]int64, len(rooms))
	for i, room := range rooms {
		filled[i] = room / 100 * fillable
	}
	return Triplicate(filled)
}

// Triplicate is the most bytes of which three copies fit in some rooms. A phone holds only one copy, so a few large
// rooms do not make up for many small ones.
func Triplicate(rooms []int64) int64 {
	if len(rooms) < event.SafeCopies {
		return 0
	}
	var sum int64
	capacity := int64(math.MaxInt64)
	for i, room := range slices.Sorted(slices.Values(rooms)) {
		sum += room
		if copies := event.SafeCopies - (len(rooms) - 1 - i); copies > 0 { // each larger phone takes one of the others
			capacity = min(capacity, sum/int64(copies))
		}
	}
	return capacity
}
