// Package clock is how the deciding code is told the time.
package clock

import "time"

// Now is one reading of both clocks.
type Now struct {
	// Wall is the calendar time in Unix milliseconds. It may be wrong, and may jump either way.
	Wall int64
	// Mono is the time since an arbitrary start. It never goes back, and it drives every timeout.
	Mono time.Duration
	// Skipped is how much time a drill has left out since that start. It counts towards a roll call, and no timeout.
	Skipped time.Duration
}

// A Source reads both clocks.
type Source func() Now

// System returns the machine's own clocks.
func System() Source {
	start := time.Now()
	return func() Now {
		t := time.Now()
		return Now{Wall: t.UnixMilli(), Mono: t.Sub(start)}
	}
}
