package pool_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"lifeboat/internal/harness/drill/pool"
	"lifeboat/internal/model/event"
)

const positions = 40

var terms = []event.Term{event.NewTerm(1, 0), event.NewTerm(2, 0)}

func drawSpans(random *rand.Rand) event.Spans {
	var spans []event.Span
	for range random.IntN(4) {
		from := 1 + random.Uint32N(positions)
		spans = append(spans, event.Span{Term: terms[random.IntN(2)], From: from, To: min(positions, from+random.Uint32N(15))})
	}
	return event.SpansOf(spans...)
}

// counted is the naive twin of Recover: it asks every phone about every position.
func counted(phones []pool.Holding, losses int, has func(pool.Holding, event.Position) bool) event.Spans {
	var found []event.Span
	for _, term := range terms {
		for seq := uint32(1); seq <= positions; seq++ {
			p := event.Position{Term: term, Seq: seq}
			holders := slices.DeleteFunc(slices.Clone(phones), func(h pool.Holding) bool { return !has(h, p) })
			if len(holders) > losses {
				found = append(found, p.Span())
			}
		}
	}
	return event.SpansOf(found...)
}

func TestRecoverAgreesWithCountingEachPosition(t *testing.T) {
	body := func(h pool.Holding, p event.Position) bool { return h.Bodies.Has(p) }
	essential := func(h pool.Holding, p event.Position) bool { return body(h, p) || h.Essential.Has(p) }
	index := func(h pool.Holding, p event.Position) bool { return essential(h, p) || h.Index.Has(p) }
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		phones := make([]pool.Holding, random.IntN(6))
		for i := range phones {
			phones[i] = pool.Holding{Index: drawSpans(random), Essential: drawSpans(random), Bodies: drawSpans(random)}
		}
		losses := random.IntN(3)
		got := pool.Recover(phones, losses)
		if !slices.Equal(got.Bodies, counted(phones, losses, body)) || !slices.Equal(got.Essential, counted(phones, losses, essential)) ||
			!slices.Equal(got.Index, counted(phones, losses, index)) {
			t.Fatalf("seed %d: after %d losses, %+v yield %+v", seed, losses, phones, got)
		}
	}
}
