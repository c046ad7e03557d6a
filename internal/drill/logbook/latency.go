package logbook

import (
	"math"
	"slices"
)

// Waits is how long each of some writes waited, in seconds.
type Waits []float64

// P99Ms is the wait, in milliseconds, that 99 in 100 did not exceed. It is zero with no samples.
func (w Waits) P99Ms() float64 {
	if len(w) == 0 {
		return 0
	}
	slices.Sort(w)
	return math.Round(w[(len(w)*99+99)/100-1]*1e4) / 10
}

// SafeWaits times, from due to safe, the timed writes that were due from one time to another.
// One that was not safe by then counts with its wait so far.
func (b *Book) SafeWaits(from, to float64) (waits Waits) {
	b.Each(func(boot *Boot) {
		for _, w := range boot.Writes {
			if w.Timed && from <= w.Due && w.Due < to {
				waits = append(waits, min(w.Safe, to)-w.Due)
			}
		}
	})
	return waits
}

// StampWaits times, from due to stamped, the timed writes that were due from a term's opening to a later time.
// It leaves out those that stood behind a write from before the opening. One that was never stamped waited until end.
func (b *Book) StampWaits(opened, to, end float64) (waits Waits) {
	b.Each(func(boot *Boot) {
		cleared := math.Inf(-1)
		for _, w := range boot.Writes {
			switch {
			case w.Due < opened:
				cleared = max(cleared, w.Stamped)
			case w.Timed && cleared <= w.Due && w.Due <= to:
				waits = append(waits, min(w.Stamped, end)-w.Due)
			}
		}
	})
	return waits
}
