package custody

import (
	"slices"
	"testing"

	"lifeboat/internal/event"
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

func TestCapacityCountsOneCopyToAPhone(t *testing.T) {
	for want, rooms := range map[int64][]int64{0: {400, 400}, 300: {400, 400, 9000}, 450: {400, 9000, 400, 400}, 600: {400, 400, 400, 400, 400, 400}} {
		if got := Capacity(rooms); got != want {
			t.Errorf("rooms of %v can keep %d, want %d", rooms, got, want)
		}
	}
}
