package shareplan

import (
	"slices"
	"time"
)

const (
	// ShiftWindow is long enough for every phone that is on the site to be heard, and shorter than any shift.
	ShiftWindow = 4 * time.Hour
	shiftSample = time.Hour
	shiftsKept  = 24
)

// Shifts follows how many phones are on the site through the day.
type Shifts struct {
	sampled time.Duration
	sizes   []int
}

// Note takes the number of phones that have been heard within the window, with how long the server has been listening.
func (s *Shifts) Note(listened time.Duration, phones int) {
	if listened < ShiftWindow || listened-s.sampled < shiftSample {
		return
	}
	s.sampled = listened
	s.sizes = append(s.sizes[max(0, len(s.sizes)+1-shiftsKept):], phones)
}

// Smallest is the fewest phones of the last day, or nil if that is not known yet.
func (s *Shifts) Smallest() *int {
	if len(s.sizes) == 0 {
		return nil
	}
	return new(slices.Min(s.sizes))
}
