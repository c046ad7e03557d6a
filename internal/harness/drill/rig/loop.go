package rig

import (
	"fmt"
	"io"
	"runtime"
	"sync/atomic"
	"time"
)

// LoopReport starts each line that gives the CPU time that the server's loop has used so far, and the time that its store's
// syncs have taken, each as a time.Duration.
const LoopReport = "rig-loop:"

const loopReportEvery = 20 * time.Millisecond

// A loopMeter adds up the CPU time of the server's loop. Only that loop calls it.
type loopMeter struct {
	out      io.Writer
	syncing  *atomic.Int64 // the time that the store's syncs have taken
	used     time.Duration
	reported time.Time
}

// turn runs one turn of the loop. It keeps the loop on one thread meanwhile, since the system counts time by thread.
func (m *loopMeter) turn(work func()) {
	runtime.LockOSThread()
	before := threadTime()
	work()
	m.used += threadTime() - before
	runtime.UnlockOSThread()
	if time.Since(m.reported) >= loopReportEvery {
		m.reported = time.Now()
		fmt.Fprintln(m.out, LoopReport+m.used.String(), time.Duration(m.syncing.Load()))
	}
}
