package wire_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"lifeboat/internal/format/stretch"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

func TestAShortenedListOfCarriedWritesIsMadeWholeAgain(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	change := func(ids stretch.Ranges) stretch.Ranges {
		for range random.IntN(4) {
			from := 1 + random.Uint32N(40)
			some := stretch.Ranges{{Phone: event.PhoneID(1 + random.IntN(4)), Boot: 1, From: from, To: from + random.Uint32N(5)}}
			if random.IntN(2) == 0 {
				ids = ids.Union(some)
			} else {
				ids = ids.Minus(some)
			}
		}
		return ids
	}
	var last wire.Carrying
	shortened := 0
	for range 1000 {
		list := wire.Carrying{IDs: change(last.IDs), Spread: change(last.Spread)}
		sent := list.ShortenedAfter(last)
		if sent.OnlyChanges {
			shortened++
		}
		got := sent.WholeAfter(last)
		if !sent.IDs.Valid() || !sent.Spread.Valid() || !slices.Equal(got.IDs, list.IDs) || !slices.Equal(got.Spread, list.Spread) {
			t.Fatalf("after %+v, %+v is sent as %+v, and read as %+v", last, list, sent, got)
		}
		last = got
	}
	if shortened < 900 {
		t.Errorf("only %d lists were shortened", shortened)
	}
}
