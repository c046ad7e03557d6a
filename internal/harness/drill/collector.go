package drill

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

const (
	// The phones share one process and its collector, so it runs seldom while there is memory to spare.
	mostGCPercent = 200
	// Beyond that, garbage may come to mostGarbage, but always to leastGCPercent of what is live.
	leastGCPercent = 50
	mostGarbage    = 6 << 30
)

// PaceCollector sets the process's collector for a drill, now and after each of its cycles.
func PaceCollector() {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	debug.SetGCPercent(int(min(max(100*mostGarbage/(1+live[0].Value.Uint64()), leastGCPercent), mostGCPercent)))
	runtime.AddCleanup(new(*byte), func(struct{}) { PaceCollector() }, struct{}{})
}
