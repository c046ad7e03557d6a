package exposure

import (
	"fmt"
	"time"

	"lifeboat/internal/core/server/safety/shareplan"
	"lifeboat/internal/model/event"
)

// LargeRoom is how the phones' room for large bodies stands. Its bytes are those of one copy, but for Add.
type LargeRoom struct {
	Kept   int64 `json:"kept_bytes"`
	Left   int64 `json:"left_bytes"`
	PerDay int64 `json:"bytes_per_day"` // in the last day
	// Waiting is how many are not safe for want of room.
	Waiting int `json:"waiting"`
	// Elsewhere is how many of those a spare, a mirror or a USB copy has.
	Elsewhere int `json:"kept_elsewhere"`
	// Until is the day on which the room will end at the last day's rate, and Advice what to add if that is within a month.
	Until  string `json:"until,omitempty"`
	Advice string `json:"advice,omitempty"`
	// Add is how much budget to add, on three phones or more between them, for those that wait and for a week more.
	Add int64 `json:"add_bytes"`
}

const (
	// The operator is warned once the room would not last this many days, and told what to add for so many.
	largeWarnDays = 3
	largeAddDays  = 7
	// Before that, from so many days ahead, the forecast says what to add for as long again.
	largeAdviceDays = 30
	// At most about half of a budget can go to large bodies.
	budgetPerByte = 2
)

func (f Facts) largeRoom() (r LargeRoom) {
	if len(f.Large.Items) == 0 {
		return r
	}
	r.Left = shareplan.Triplicate(f.Large.Left)
	for _, it := range f.Large.Items {
		if f.Large.Given.Covers(it.Span) {
			r.Kept += int64(it.Size)
		}
		if f.now().Sub(time.Unix(it.Time, 0)) < rateOver {
			r.PerDay += int64(it.Size)
		}
	}
	r.Waiting, r.Elsewhere = f.Large.CrowdedOut.Len(), f.Large.Elsewhere.Len()
	if r.Waiting > 0 {
		r.Left = 0
	}
	// Phones that have not been heard have room too.
	known := f.Unheard == 0 && len(f.Large.Left) >= event.SafeCopies
	switch {
	case r.Waiting > 0 || known && r.Left < largeWarnDays*r.PerDay:
		r.Add = f.budgetFor(f.Large.CrowdedBytes+largeAddDays*r.PerDay-r.Left) * event.SafeCopies
		r.Advice = adviceToAdd("a week", r.Add)
	case known && r.Left < largeAdviceDays*r.PerDay:
		r.Advice = adviceToAdd("a month", f.budgetFor(largeAdviceDays*r.PerDay)*event.SafeCopies)
	}
	if known && r.Waiting == 0 && r.PerDay > 0 {
		days := min(float64(r.Left)/float64(r.PerDay), mostDays)
		r.Until = f.now().Add(time.Duration(days * 24 * float64(time.Hour))).UTC().Format(time.DateOnly)
	}
	return r
}

func adviceToAdd(span string, bytes int64) string {
	const megabyte = 1_000_000
	each := bytes/event.SafeCopies/megabyte + 1
	return fmt.Sprintf("To last %s more, add three tablets with a budget of %d MB each, or %d MB across the phones' budgets.", span, each, each*event.SafeCopies)
}

// budgetFor is about the least with which one phone keeps so many bytes of large bodies, beside its part of the records.
func (f Facts) budgetFor(bytes int64) int64 {
	const roomPercent = 80
	budget := max(bytes*budgetPerByte, 1)
	for f.Large.PartOf(budget/100*roomPercent) < bytes {
		budget += budget/8 + 1
	}
	return budget
}

func (r LargeRoom) warnings() []string {
	if r.Add == 0 {
		return nil
	}
	state := fmt.Sprintf("At the last day's rate, the phones' room for photos and other large records will run out within %d days.", largeWarnDays)
	if r.Waiting > 0 {
		state = fmt.Sprintf("%d photos or other large records are NOT saved: the phones have no room left for them.", r.Waiting)
	}
	if r.Elsewhere > 0 {
		state += fmt.Sprintf(" A spare, a mirror or a USB copy has %d of them, so look after it.", r.Elsewhere)
	}
	return []string{state + " Other records are not affected. " + r.Advice}
}
