package machine

import (
	"os"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// CanSlowDown says whether Config.Slowdown can be enforced.
const CanSlowDown = true

// burst is how long a slowed process runs at a time. It is short beside a sync of a disk or a round trip on the air.
const burst = 2 * time.Millisecond

// slowDown stops and continues a process so that it runs for one part of the time in so many, until it ends. That slows
// every thread alike, which a quota for the whole process does not, and needs no privilege. While lifted is true it runs freely.
func slowDown(process *os.Process, times float64, lifted func() bool) {
	runtime.LockOSThread() // the kernel wakes a sleeping thread sooner than Go's timers do in a busy process
	defer runtime.UnlockOSThread()
	var owed time.Duration // how long it has yet to stand still; a late waking is made up for
	for {
		ran := signalFor(process, syscall.SIGCONT, burst)
		if ran == 0 {
			return
		}
		if lifted() {
			owed = 0
			continue
		}
		owed += time.Duration(float64(ran) * (times - 1))
		if owed > 0 {
			owed -= signalFor(process, syscall.SIGSTOP, owed)
		}
	}
}

// signalFor sends a signal and sleeps. It returns how long that really took, or zero if the process has ended.
func signalFor(process *os.Process, signal os.Signal, d time.Duration) time.Duration {
	began := time.Now()
	if process.Signal(signal) != nil {
		return 0
	}
	pause := unix.NsecToTimespec(d.Nanoseconds())
	_ = unix.Nanosleep(&pause, nil) // if a signal cuts it short, the caller sees that
	return time.Since(began)
}
