package bound

import (
	"runtime/debug"
	"testing"
	"time"
)

func TestTheHeapIsKeptLeanOnlyWhileBulkIsHeld(t *testing.T) {
	usual := debug.SetMemoryLimit(-1)
	first, second := Bulk.Claim(), Bulk.Claim()
	for _, claim := range []*Claim{first, second} {
		if err := claim.Raise(t.Context(), bulkBytes/2); err != nil {
			t.Fatal(err)
		}
	}
	first.Release()
	for deadline := time.Now().Add(time.Minute); debug.SetMemoryLimit(-1) != leanHeap; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("no limit was set")
		}
	}
	second.Release()
	time.Sleep(2 * adjustEvery)
	if limit := debug.SetMemoryLimit(-1); limit != usual {
		t.Errorf("the limit stays at %d", limit)
	}
}

func TestGarbageNeverTakesAServerPastItsMemory(t *testing.T) {
	const mib, overhead = 1 << 20, 60 << 20
	for live := int64(0); live < 8<<30; live += 16 * mib {
		limit := limitFor(live, overhead)
		if garbage := limit - live - overhead; garbage < 100*mib || garbage < live/8 {
			t.Errorf("with %d MiB live, the collector would run after every %d", live/mib, garbage/mib)
		}
		if live <= 768*mib && limit > 960*mib {
			t.Errorf("with %d MiB live, the process would take %d", live/mib, limit/mib)
		}
	}
}
