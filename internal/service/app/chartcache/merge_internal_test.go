package chartcache

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"lifeboat/internal/model/event"
)

func TestMergingOnlyTheEndGivesTheSameAsMergingAll(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	draw := func(most int) (entries []event.Entry) {
		for range random.IntN(most + 1) {
			var e event.Entry
			e.ID.Counter = uint32(random.IntN(8))
			if random.IntN(3) == 0 {
				e.Position = event.Position{Term: 1, Seq: 1 + e.ID.Counter + 8*uint32(random.IntN(2))} // a record may have two stamps
			}
			if random.IntN(4) > 0 {
				e.Body = []byte("{}")
			}
			entries = append(entries, e)
		}
		return entries
	}
	same := func(a, b []event.Entry) bool {
		return slices.EqualFunc(a, b, func(x, y event.Entry) bool { return reflect.DeepEqual(x, y) })
	}
	for range 20_000 {
		earlier := merge(draw(6))
		all := slices.Concat(earlier, draw(3))
		want := merge(slices.Clone(all))
		for _, merged := range []int{len(earlier), inOrder(all)} {
			if got := mergeFrom(slices.Clone(all), merged); !same(got, want) {
				t.Fatalf("from %d, %v merges to %v, and not %v", merged, all, got, want)
			}
		}
	}
}
