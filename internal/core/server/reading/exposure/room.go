package exposure

import (
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/dustin/go-humanize/english"

	"lifeboat/internal/core/server/safety/shareplan"
)

// The date on which room will run short goes by the pages of this long, and is given only once there is an hour of them.
const (
	rateOver  = 24 * time.Hour
	leastRate = time.Hour
	// No mission is planned further ahead than this.
	mostDays = 10 * 365
	// daysWanted is long enough for more phones to reach a site. With less room than that, the operator is told what to add.
	daysWanted      = 30
	mostPhonesAdded = 10_000
)

// Room is how near the phones are to having no room to keep the history safe, when writes stop becoming safe.
type Room struct {
	History  int64     `json:"history_bytes"` // in pages, in the one that is being filled, and in the large bodies that have room
	Capacity int64     `json:"capacity_bytes"`
	Warning  string    `json:"warning,omitempty"`  // from half full
	Forecast *Forecast `json:"forecast,omitempty"` // nil until the rate is known
}

// A Forecast is how long the phones' room will last at the last day's rate.
type Forecast struct {
	BytesPerDay int64 `json:"bytes_per_day"`
	DaysLeft    int   `json:"days_left"`
	// With under thirty days left, either of these would give thirty.
	AddPhones  int    `json:"add_phones,omitempty"`
	AddPercent int    `json:"add_budget_percent,omitempty"`
	Advice     string `json:"advice,omitempty"`
}

func (f Facts) room() Room {
	var rooms shareplan.Rooms
	for _, p := range f.Phones {
		switch {
		case p.Room == 0:
		case p.KeepsAll:
			rooms.KeepingAll = append(rooms.KeepingAll, p.Room)
		default:
			rooms.Sharing = append(rooms.Sharing, p.Room)
		}
	}
	r := Room{Capacity: shareplan.Capacity(rooms)}
	if r.Capacity <= 0 || len(rooms.Sharing)+len(rooms.KeepingAll) <= f.Unheard || f.NoCustody {
		return Room{}
	}
	r.History = f.historyBytes()
	if f.PhonesFull {
		r.Capacity = min(r.Capacity, max(r.History, 1))
	}
	r.Forecast = forecast(r, rooms, f.bytesPerDay())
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

// bytesPerDay is how fast the history has grown in the last day, or zero if there is no telling.
func (f Facts) bytesPerDay() int64 {
	now := f.now()
	pages := f.Pages
	if len(pages) == 0 {
		return 0
	}
	// The first page has no start to measure from.
	over := min(rateOver, now.Sub(time.Unix(pages[0].Time, 0)))
	if over < leastRate {
		return 0
	}
	recent := pages.Bytes(pages.Where(func(i int) bool { return i > 0 && now.Sub(time.Unix(pages[i].Time, 0)) < over }))
	return int64(float64(recent) * 24 / over.Hours())
}

// forecast says how long some rooms will last, and what it would take for them to last daysWanted.
func forecast(r Room, rooms shareplan.Rooms, bytesPerDay int64) *Forecast {
	if bytesPerDay == 0 {
		return nil
	}
	f := &Forecast{BytesPerDay: bytesPerDay, DaysLeft: int(min(max(0, r.Capacity-r.History)/bytesPerDay, mostDays))}
	if f.DaysLeft >= daysWanted {
		return f
	}
	wanted := r.History + daysWanted*bytesPerDay
	f.AddPercent = int(100*(wanted-r.Capacity)/r.Capacity) + 1
	// Phones that are full already keep less than their rooms would suggest.
	unusable := shareplan.Capacity(rooms) - r.Capacity
	all := slices.Sorted(slices.Values(slices.Concat(rooms.Sharing, rooms.KeepingAll)))
	usual := all[len(all)/2]
	f.AddPhones = sort.Search(mostPhonesAdded, func(added int) bool {
		more := rooms
		more.Sharing = slices.Concat(rooms.Sharing, slices.Repeat([]int64{usual}, added))
		return shareplan.Capacity(more)-unusable >= wanted
	})
	f.Advice = fmt.Sprintf("To have room for %d days, enrol %s with the usual budget, or raise every phone's budget by %d%%.",
		daysWanted, english.Plural(f.AddPhones, "more phone", ""), f.AddPercent)
	return f
}

// roomUntil is the day on which the phones will be full at the last day's rate, or empty if there is no telling.
func (f Facts) roomUntil(room Room) string {
	if room.Forecast == nil {
		return ""
	}
	days := min(float64(max(0, room.Capacity-room.History))/float64(room.Forecast.BytesPerDay), mostDays)
	return f.now().Add(time.Duration(days * 24 * float64(time.Hour))).UTC().Format(time.DateOnly)
}
