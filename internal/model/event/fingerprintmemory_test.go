package event_test

import (
	"runtime"
	"testing"

	"lifeboat/internal/model/event"
)

func TestAFingerprintKeepsNoCopyOfAnEntry(t *testing.T) {
	live := func() int {
		runtime.GC()
		runtime.GC() // which empties the pools
		var m runtime.MemStats
		runtime.ReadMemStats(&m)
		return int(m.HeapAlloc)
	}
	e := event.Entry{Position: event.Position{Term: 1, Seq: 1}, Event: event.Event{Kind: "note", Body: make([]byte, 30_000)}}
	sums := make([]event.Fingerprint, 1000)
	before := live()
	for i := range sums {
		sums[i].Add(&e)
	}
	if each := (live() - before) / len(sums); each > 1000 {
		t.Errorf("each keeps %d bytes", each)
	}
	runtime.KeepAlive(sums)
}
