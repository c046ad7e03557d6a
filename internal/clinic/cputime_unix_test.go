//go:build unix

package clinic_test

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// cpuTime is how long the calling thread has run. It leaves out the wait for a core, which depends on other tests.
func cpuTime(t *testing.T) time.Duration {
	var used unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &used); err != nil {
		t.Fatal(err)
	}
	return time.Duration(used.Nano())
}
