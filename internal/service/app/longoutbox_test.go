package app

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
)

// leastAllocated is the bytes that a call allocates. It takes the least of several, since other goroutines are counted too.
func leastAllocated(call func()) uint64 {
	var costs []uint64
	for range 10 {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		call()
		runtime.ReadMemStats(&after)
		costs = append(costs, after.TotalAlloc-before.TotalAlloc)
	}
	return slices.Min(costs)
}

func TestAWriteOrAChartCostsAnAppTheSameHoweverLongItsOutboxIs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newOffline(t)
		a.write("P-1", "register", `"body":{"name":"Amal"}`)
		written := 0
		costs := func(outbox int) (write, chart uint64) {
			note := func() {
				written++
				a.write(fmt.Sprint("Q-", written), "note", `"body":{"text":"seen"}`)
			}
			for ; written < outbox; written++ {
				ask[any](a, "write", fmt.Sprintf(`{"type":"stores","key":"S-%d","kind":"note","body":{}}`, written))
			}
			return leastAllocated(note), leastAllocated(func() { ask[Chart](a, "chart", `{"key":"P-1","lines":10}`) })
		}
		shortWrite, shortChart := costs(100)
		longWrite, longChart := costs(1000)
		if longWrite > shortWrite*3/2 || longChart > shortChart*3/2 {
			t.Errorf("a write takes %d bytes and then %d, and a chart %d and then %d", shortWrite, longWrite, shortChart, longChart)
		}
	})
}
