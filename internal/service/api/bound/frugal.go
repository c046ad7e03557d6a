package bound

import (
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"
)

const (
	// leanHeap is the size from which a process that is being frugal collects its garbage more often.
	leanHeap = 640 << 20
	// leastGarbage is always allowed, so that the collector never runs without a pause.
	leastGarbage = 128 << 20
	adjustEvery  = 100 * time.Millisecond
)

// frugality is the state of Frugal.
var frugality struct {
	sync.Mutex
	callers int
	usual   int64 // the limit that the process had before
	timer   *time.Timer
}

// Frugal keeps the process's garbage small until done is called. The collector's usual slack grows with what is live, and
// would take a server past 1 GiB when little over half of that is in use.
func Frugal() (done func()) {
	f := &frugality
	f.Lock()
	defer f.Unlock()
	f.callers++
	if f.callers == 1 {
		f.usual = debug.SetMemoryLimit(-1)
		f.timer = time.AfterFunc(0, adjustLimit)
	}
	return func() {
		f.Lock()
		defer f.Unlock()
		f.callers--
		if f.callers == 0 {
			f.timer.Stop()
			debug.SetMemoryLimit(f.usual)
		}
	}
}

func adjustLimit() {
	f := &frugality
	f.Lock()
	defer f.Unlock()
	if f.callers == 0 {
		return
	}
	now := []metrics.Sample{
		{Name: "/gc/gomemlimit:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
	}
	metrics.Read(now)
	read := func(i int) int64 { return int64(now[i].Value.Uint64()) }
	limit, live, overhead := read(0), read(1), read(2)-read(3)-read(4)-read(5)
	if next := min(f.usual, limitFor(live, overhead)); next != limit { // setting it pauses every goroutine
		debug.SetMemoryLimit(next)
	}
	f.timer.Reset(adjustEvery)
}

// limitFor is the memory that a frugal process allows itself. The overhead is that of the runtime, such as stacks. The limit
// stays above what is live, and a site that has outgrown a small server gets most of the usual slack back.
func limitFor(live, overhead int64) int64 {
	const step = 8 << 20
	garbage := max(leastGarbage, (live-leanHeap)*2/3)
	return max(leanHeap, (live+overhead+garbage)/step*step)
}
