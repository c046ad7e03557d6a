package shareplan

import (
	"math"
	"slices"

	"lifeboat/internal/format/share"
	"lifeboat/internal/model/event"
)

// fillable is the percentage of a phone's room that pages can fill before it may decline the copies of new writes.
const fillable = 75

// Rooms are those of a site's phones.
type Rooms struct {
	Sharing    []int64
	KeepingAll []int64 // of the phones that keep every page readable, and so take no shares
}

// Capacity is the most bytes of pages that phones with some rooms can keep safe.
//
// A page's shares take about as much room as three copies. They fill the phones first, and one phone gets only a half or a
// fifth of a page however large its room. Only what is left then goes to plain copies, which need three phones with room.
func Capacity(rooms Rooms) int64 {
	sharing := fillableOf(rooms.Sharing)
	var coded int64
	if len(sharing) >= leastSite {
		most := scaleOf(Site{Phones: len(sharing) + len(rooms.KeepingAll)}, len(sharing)).level(share.Half)[share.Rest]
		parts := min(len(sharing), event.SafeCopies*share.Enough/most)
		part := onEachOf(parts, sharing)
		coded = part * int64(parts) / event.SafeCopies
		for i := range sharing {
			sharing[i] = max(0, sharing[i]-part)
		}
	}
	return coded + Triplicate(append(sharing, fillableOf(rooms.KeepingAll)...))
}

func fillableOf(rooms []int64) []int64 {
	filled := make([]int64, len(rooms))
	for i, room := range rooms {
		filled[i] = room / 100 * fillable
	}
	return filled
}

// Triplicate is the most bytes of which three copies fit in some rooms.
func Triplicate(rooms []int64) int64 { return onEachOf(event.SafeCopies, rooms) }

// onEachOf is the most bytes that some rooms can keep so many times over. A phone holds each byte only once, so a few
// large rooms do not make up for many small ones.
func onEachOf(phones int, rooms []int64) int64 {
	if len(rooms) < phones {
		return 0
	}
	var sum int64
	capacity := int64(math.MaxInt64)
	for i, room := range slices.Sorted(slices.Values(rooms)) {
		sum += room
		if copies := phones - (len(rooms) - 1 - i); copies > 0 { // each larger phone takes one of the others
			capacity = min(capacity, sum/int64(copies))
		}
	}
	return capacity
}
