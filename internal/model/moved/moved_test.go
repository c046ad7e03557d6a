package moved

import (
	"math/rand/v2"
	"slices"
	"testing"

	"lifeboat/internal/model/event"
)

// The naive twin asks of each imported event whether the author had seen it.
func TestTranslateAgreesWithANaiveTwin(t *testing.T) {
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 0))
		draw := func() event.Position { return event.Position{Term: event.Term(1 + r.IntN(2)), Seq: 1 + r.Uint32N(40)} }
		var p Stretches
		var want event.Spans
		ends := []event.Position{draw(), draw()}
		slices.SortFunc(ends, event.Position.Compare)
		now, old := event.Position{Term: 9}, draw()
		for range 30 {
			if old.Seq += 1 + r.Uint32N(2); r.IntN(6) == 0 {
				old = draw()
			}
			now.Seq += 1 + r.Uint32N(8)/7 // now and then, a live write comes between
			p.Note(old, now)
			if !old.Before(ends[0]) && !ends[1].Before(old) {
				want = want.Union(event.Spans{now.Span()})
			}
		}
		if got := p.Translate([][2]event.Position{{ends[0], ends[1]}}); !slices.Equal(got, want) {
			t.Fatalf("seed %d: got %v, want %v", seed, got, want)
		}
		if got := p.Translate([]Range{{{}, {Term: 3}}}); got.Len() != 30 {
			t.Fatalf("seed %d: everything is %v", seed, got)
		}
	}
}
