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
