package exposure

import (
	"fmt"
	"time"

	"lifeboat/internal/core/custody"
	"lifeboat/internal/model/event"
)

// LargeRoom is how the phones' room for large bodies stands. Its bytes are those of one copy, but for Add.
type LargeRoom struct {
	Kept   int64 `json:"kept_bytes"`
	Left   int64 `json:"left_bytes"`
	PerDay int64 `json:"bytes_per_day"` // in the last day
	// Waiting is how many are not safe for want of room.
	Waiting int `json:"waiting"`
	// Add is how much budget to add, on three phones or more between them, for those that wait and for a week more.
	Add int64 `json:"add_bytes"`
}

const (
	// The operator is warned once the room would not last this many days, and told what to add for so many.
	largeWarnDays = 3
	largeAddDays  = 7
	// About half of a large budget can go to large bodies.
	budgetPerByte = 2
)

func (f Facts) largeRoom() (r LargeRoom) {
	if len(f.Large.Items) == 0 {
		return r
	}
	r.Left = custody.Triplicate(f.Large.Left)
	for _, it := range f.Large.Items {
		if f.Large.Given.Covers(it.Span) {
			r.Kept += int64(it.Size)
		}
		if f.now().Sub(time.Unix(it.Time, 0)) < rateOver {
			r.PerDay += int64(it.Size)
		}
	}
	r.Waiting = f.Large.CrowdedOut.Len()
	if r.Waiting > 0 {
		r.Left = 0
	}
	// Phones that have not been heard have room too.
	if r.Waiting > 0 || r.Left < largeWarnDays*r.PerDay && f.Unheard == 0 && len(f.Large.Left) >= event.SafeCopies {
		r.Add = (f.Large.CrowdedBytes + largeAddDays*r.PerDay - r.Left) * event.SafeCopies * budgetPerByte
	}
	return r
}

func (r LargeRoom) warnings() []string {
	if r.Add == 0 {
		return nil
	}
	state := fmt.Sprintf("At the last day's rate, the phones' room for photos and other large records will run out within %d days.", largeWarnDays)
	if r.Waiting > 0 {
		state = fmt.Sprintf("%d photos or other large records are NOT saved: the phones have no room left for them.", r.Waiting)
	}
	const megabyte = 1_000_000
	each := r.Add/event.SafeCopies/megabyte + 1
	return []string{fmt.Sprintf("%s Other records are not affected. To last a week more, add three tablets with a budget of %d MB each, "+
		"or %d MB across the phones' budgets.", state, each, each*event.SafeCopies)}
}
