package native

import (
	"time"

	"golang.org/x/sys/unix"

	"lifeboat/internal/model/clock"
)

// deviceClock goes on counting while the device is suspended, which Go's own monotonic clock does not. Otherwise each
// sleep would look like a jump of the calendar, and a wait of minutes would take hours of wakings.
func deviceClock() clock.Source {
	start := sinceBoot()
	return func() clock.Now { return clock.Now{Wall: time.Now().UnixMilli(), Mono: sinceBoot() - start} }
}

func sinceBoot() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // every kernel that Go supports has this clock
	return time.Duration(now.Nano())
}
