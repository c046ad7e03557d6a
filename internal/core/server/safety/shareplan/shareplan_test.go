package shareplan

import (
	"math/rand/v2"
	"slices"
	"testing"

	"lifeboat/internal/model/event"
)

func span(page uint32) event.Span { return event.Span{Term: 1, From: page*10 + 1, To: page*10 + 10} }

func set(pages ...uint32) (s event.Spans) {
	for _, page := range pages {
		s = s.Extend(span(page))
	}
	return s
}

func TestLayersCountCopies(t *testing.T) {
	l := make(Layers, 3)
	for _, s := range []event.Spans{set(0, 1, 2), set(1, 2), set(2, 3), set(3)} {
		l.Add(s)
	}
	if !slices.Equal(l[1], set(1, 2, 3)) || !slices.Equal(l.Top(), set(2)) {
		t.Fatal(l)
	}
}

func TestCountingAtOnceAgreesWithCountingOneByOne(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		want := make(Layers, 1+dice.IntN(3))
		sets := make([]event.Spans, dice.IntN(8))
		for i := range sets {
			for range dice.IntN(6) {
				from := []uint32{1, event.MaxSeq - 39}[dice.IntN(2)] + dice.Uint32N(40)
				to := min(from+dice.Uint32N(12), event.MaxSeq)
				sets[i] = sets[i].Union(event.Spans{{Term: event.Term(1 + dice.IntN(2)), From: from, To: to}})
			}
			want.Add(sets[i])
		}
		if got := LayersOf(sets, len(want)); !slices.EqualFunc(got, want, slices.Equal) {
			t.Fatalf("%v count as %v, want %v", sets, got, want)
		}
	}
}

func TestCapacityCountsOneCopyToAPhone(t *testing.T) {
	for want, rooms := range map[int64][]int64{0: {400, 400}, 300: {400, 400, 9000}, 450: {400, 9000, 400, 400}, 600: {400, 400, 400, 400, 400, 400}} {
		if got := Capacity(Rooms{Sharing: rooms}); got != want {
			t.Errorf("rooms of %v can keep %d, want %d", rooms, got, want)
		}
	}
}
