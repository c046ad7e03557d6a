package exposure

import (
	"time"

	"lifeboat/internal/core/custody"
)

// The date on which room will run short goes by the pages of this long, and is given only once there is an hour of them.
const (
	rateOver  = 24 * time.Hour
	leastRate = time.Hour
	// No mission is planned further ahead than this.
	farthestDate = 10 * 365 * 24 * time.Hour
)

// Room is how near the phones are to having no room to keep the history safe, when writes stop becoming safe.
type Room struct {
	History  int64  `json:"history_bytes"` // in pages, in the one that is being filled, and in the large bodies that have room
	Capacity int64  `json:"capacity_bytes"`
	Warning  string `json:"warning,omitempty"` // from half full
}

func (f Facts) room() Room {
	var rooms []int64
	for _, p := range f.Phones {
		if p.Room != 0 {
			rooms = append(rooms, p.Room)
		}
	}
	r := Room{Capacity: custody.Capacity(rooms)}
	if r.Capacity <= 0 || len(rooms) <= f.Unheard || f.NoCustody {
		return Room{}
	}
	r.History = f.historyBytes()
	if f.PhonesFull {
		r.Capacity = min(r.Capacity, max(r.History, 1))
	}
	const advice = " Enrol more phones, or give them larger budgets."
	if r.History >= r.Capacity {
		r.Warning = "The phones are full, so new writes may never become safe." + advice
	} else if 2*r.History >= r.Capacity {
		r.Warning = "The phones are over half full. Once they are full, new writes stop becoming safe." + advice
	}
	return r
}

func (f Facts) historyBytes() int64 {
	bytes := f.Pages.Bytes(f.Pages.Spans())
	for _, it := range f.History.Runs.InPage(f.History.Filling()) {
		if !it.IsLarge() {
			bytes += int64(it.Size)
		}
	}
	for _, it := range f.Large.Items {
		if !f.Large.CrowdedOut.Covers(it.Span) {
			bytes += int64(it.Size)
		}
	}
	return bytes
}

// roomUntil is the day on which the phones will be full at the last day's rate, or empty if there is no telling.
func (f Facts) roomUntil(room Room) string {
	now := f.now()
	pages := f.Pages
	if room.Capacity == 0 || len(pages) == 0 {
		return ""
	}
	// The first page has no start to measure from.
	over := min(rateOver, now.Sub(time.Unix(pages[0].Time, 0)))
	recent := pages.Bytes(pages.Where(func(i int) bool { return i > 0 && now.Sub(time.Unix(pages[i].Time, 0)) < over }))
	if over < leastRate || recent == 0 {
		return ""
	}
	left := float64(over) * float64(max(0, room.Capacity-room.History)) / float64(recent)
	return now.Add(time.Duration(min(left, float64(farthestDate)))).UTC().Format(time.DateOnly)
}
