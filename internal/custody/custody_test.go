package custody

import (
	"slices"
	"testing"

	"lifeboat/internal/event"
	"lifeboat/internal/stock"
)

func span(page uint32) event.Span { return event.Span{Term: 1, From: page*10 + 1, To: page*10 + 10} }

func set(pages ...uint32) (s event.Spans) {
	for _, page := range pages {
		s = s.Extend(span(page))
	}
	return s
}

func keepers(n int, k Keeper) []Keeper { return slices.Repeat([]Keeper{k}, n) }

func TestPlan(t *testing.T) {
	pages := []stock.Item{{Span: span(0), Size: 60}, {Span: span(1), Size: 60}}
	holds := func(pages ...uint32) Keeper { return Keeper{Duty: set(pages...), Whole: set(pages...)} }
	inWard := func(ward string, k Keeper) Keeper { k.Ward = ward; return k }
	for name, c := range map[string]struct {
		self          Keeper
		room          int64
		others        []Keeper
		keep, release event.Spans
	}{
		"takes the thinner page":           {room: 100, others: keepers(5, holds(1)), keep: set(0)},
		"leaves a page at the target":      {room: 1000, others: keepers(Target, holds(0)), keep: set(1)},
		"trades a thick page for a thin":   {self: holds(0), room: 100, others: keepers(9, holds(0)), keep: set(1), release: set(0)},
		"keeps its page on a near tie":     {self: holds(0), room: 100, others: append(keepers(4, holds(0, 1)), holds(0))},
		"is not released on promises":      {self: holds(0), others: keepers(Target, Keeper{Duty: set(0)})},
		"is not released on casual copies": {self: holds(0), others: keepers(Target, Keeper{Whole: set(0)})},
		"is not released on two copies":    {self: holds(0), others: keepers(2, holds(0))},
		"adds nothing to a full ward": {
			self: Keeper{Ward: "a"}, room: 1000, keep: set(1),
			others: append(keepers(wardCap, inWard("a", holds(0))), Keeper{Ward: "b"}, Keeper{Ward: "c"}),
		},
	} {
		keep, release := Plan(pages, c.self, c.room, slices.Values(c.others))
		if !slices.Equal(keep, c.keep) || !slices.Equal(release, c.release) {
			t.Errorf("%s: keep %v, release %v", name, keep, release)
		}
	}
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

func TestCapacityCountsOneCopyToAPhone(t *testing.T) {
	for want, rooms := range map[int64][]int64{0: {400, 400}, 300: {400, 400, 9000}, 450: {400, 9000, 400, 400}, 600: {400, 400, 400, 400, 400, 400}} {
		if got := Capacity(rooms); got != want {
			t.Errorf("rooms of %v can keep %d, want %d", rooms, got, want)
		}
	}
}
