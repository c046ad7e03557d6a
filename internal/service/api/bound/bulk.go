package bound

import (
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

// Bulk is the room, in bytes, of the reads that take much memory: exports, long lists of gaps, and whole charts that are
// very long. Memory belongs to the process, so there is one such lane, which the API and the commands share.
// With six weeks of history and full lists, it is what a server of 1 GiB has left.
var Bulk = &Lane{what: "exports and large reads", size: bulkBytes, room: semaphore.NewWeighted(bulkBytes), frugal: true}

const (
	bulkBytes = 384 << 20
	// leanHeap is the size from which a process that is being frugal collects its garbage more often.
	leanHeap    = 640 << 20
	adjustEvery = 100 * time.Millisecond
)

// frugality is the state of Frugal.
var frugality struct {
	sync.Mutex
	callers int
	usual   int64 // the limit that the process had before
	timer   *time.Timer
}

// Frugal keeps the process's garbage small until done is called. A bulk read makes so much that the collector's usual
// slack would by itself pass 1 GiB. The limit stays above what is live, so a larger site is slowed a little, and no more.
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
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	debug.SetMemoryLimit(min(f.usual, max(leanHeap, int64(live[0].Value.Uint64())*5/4)))
	f.timer.Reset(adjustEvery)
}
