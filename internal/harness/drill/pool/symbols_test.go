package pool_test

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"lifeboat/internal/format/share"
	"lifeboat/internal/harness/drill/pool"
	"lifeboat/internal/model/event"
)

var codedPage = event.Span{Term: terms[0], From: 1, To: positions}

func sharesOf(seal uint64, essentials, rest int) []share.Item {
	return []share.Item{
		{Block: share.Block{Span: codedPage, Seal: seal, Layer: share.Essentials}, Count: essentials},
		{Block: share.Block{Span: codedPage, Seal: seal, Layer: share.Rest}, Count: rest},
	}
}

// outlives is the naive twin: it tries the loss of every set of phones.
func outlives(phones []pool.Holding, losses int, p event.Position) bool {
	for lost := range uint(1) << len(phones) {
		var symbols [2]int
		plain := false
		for i, h := range phones {
			if lost>>i&1 == 0 {
				plain = plain || h.Bodies.Has(p)
				symbols[0] += h.Shares[0].Count
				symbols[1] += h.Shares[1].Count
			}
		}
		if bits.OnesCount(lost) <= losses && !plain && min(symbols[0], symbols[1]) < share.Enough {
			return false
		}
	}
	return true
}

func TestSymbolsAndCopiesAgreeWithTryingEveryLoss(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 1))
		phones := make([]pool.Holding, 3+random.IntN(5))
		for i := range phones {
			phones[i] = pool.Holding{Enrolment: event.PhoneID(1 + i), Shares: sharesOf(1, 20+random.IntN(110), 1+random.IntN(129))}
			if random.IntN(3) == 0 {
				phones[i].Bodies = drawSpans(random)
			}
		}
		losses := random.IntN(3)
		got := pool.Recover(phones, losses).Bodies
		for p := codedPage.First(); p.Seq <= codedPage.To; p.Seq++ {
			if got.Has(p) != outlives(phones, losses, p) {
				t.Fatalf("seed %d: after %d losses, %+v yield %v, which is wrong at %s", seed, losses, phones, got, p)
			}
		}
	}
}

func TestWhichSymbolsAddUp(t *testing.T) {
	first := pool.Holding{Enrolment: 1, Shares: sharesOf(1, share.Half, share.Half)}
	page := event.Spans{codedPage}
	for name, c := range map[string]struct {
		second        pool.Holding
		index, bodies event.Spans
	}{
		"another phone":       {pool.Holding{Enrolment: 2, Shares: first.Shares}, page, page},
		"a clone":             {first, nil, nil},
		"another seal":        {pool.Holding{Enrolment: 2, Shares: sharesOf(2, share.Half, share.Half)}, nil, nil},
		"only the essentials": {pool.Holding{Enrolment: 2, Shares: sharesOf(1, share.Half, share.Half-1)}, page, nil},
		"only the rest":       {pool.Holding{Enrolment: 2, Shares: sharesOf(1, share.Half-1, share.Half)}, nil, nil},
	} {
		got := pool.Recover([]pool.Holding{first, c.second}, 0)
		if !slices.Equal(got.Index, c.index) || !slices.Equal(got.Bodies, c.bodies) || !slices.Equal(first.Part(got).Bodies, c.bodies) {
			t.Errorf("with %s: got %+v", name, got)
		}
	}
}
