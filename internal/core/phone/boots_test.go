package phone

import (
	"math"
	"slices"
	"testing"

	"lifeboat/internal/model/pack"
)

func TestAnyBootThatAServerMayHaveHeardStaysListed(t *testing.T) {
	const marker, heard = 1, 20
	var boots []uint64
	start := func(boot, heard uint64) {
		boots, _ = trimBoots(append(boots, boot), heard, func(b uint64) bool { return b == marker })
	}
	for boot := range uint64(heard) {
		start(boot+1, boot)
	}
	if want := []uint64{marker, 14, 15, 16, 17, 18, 19, heard}; !slices.Equal(boots, want) {
		t.Fatalf("with each boot welcomed, the list is %v", boots)
	}
	const last = heard + 100
	for boot := uint64(heard + 1); boot <= last; boot++ {
		start(boot, heard)
		if boot-heard <= maxBoots-2 && !slices.Contains(boots, heard+1) {
			t.Fatalf("the boot after the last welcome has gone from %v", boots)
		}
	}
	if len(boots) != maxBoots || boots[0] != marker || boots[1] != heard {
		t.Errorf("after many boots with no welcome, the list is %v", boots)
	}
	const longestVital, encryption = 511, 42
	longest := latestBoots{Boots: slices.Repeat([]uint64{math.MaxUint64}, maxBoots), Wrote: math.MaxUint64, Number: math.MaxUint64}
	if size := len(pack.Record(longest)) + encryption; size > longestVital {
		t.Errorf("the longest list takes %d bytes, and would not outlive a part of the disk that cannot be read", size)
	}
	if start(last+1, last); len(boots) != usualBoots {
		t.Errorf("after a welcome, the list is %v", boots)
	}
}
