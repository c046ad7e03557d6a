package stretchstore_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"lifeboat/internal/core/relay/stretchstore"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store/memstore"
)

func firstWrites(n uint32) stretch.Ranges { return stretch.Ranges{{Phone: 1, Boot: 9, From: 1, To: n}} }

// Whatever is joined, locked or restarted, no write ever seems to have come before it did. With a pause at the raid that is among
// the longest, none seems to have come after it either.
func TestAStoreKnowsWhichWritesCameBeforeARaid(t *testing.T) {
	for seed := range uint64(40) {
		dice := rand.New(rand.NewPCG(seed, 1))
		disk := memstore.New()
		s := stretchstore.Open(disk)
		honest, spread := 1+dice.Uint32N(80), seed%2 == 0
		var head event.Hash
		var came []int64
		for n, wall := uint32(1), int64(0); n <= honest+20; n++ {
			if wall += 1 + dice.Int64N(1000); n == honest+1 {
				wall += 100_000
			}
			a := arrival(1, head, n, n, "morphine")
			a.Wall, a.Age = wall, wall // the thief dates its writes long ago
			if head, came = a.Chain.Head, append(came, wall); spread && s.AddSpread(a, ample, nil) != nil || !spread && !s.Add(a, ample) {
				t.Fatal("a write was declined")
			}
		}
		if seed%3 == 0 {
			s.LockAll(stretchstore.Openers{Handover: [32]byte{9}}, rand.NewChaCha8([32]byte{}))
		}
		s = stretchstore.Open(disk)
		if got := s.CameBy(came[honest-1] + 1); !slices.Equal(got, firstWrites(honest)) {
			t.Fatalf("seed %d: %d came before the raid, and it says %v", seed, honest, got)
		}
		for i, wall := range came {
			if got := s.CameBy(wall); len(got.Minus(firstWrites(uint32(i+1)))) > 0 {
				t.Fatalf("seed %d: when %d had come, it says %v", seed, i+1, got)
			}
		}
	}
}

func TestAnIDThatAThiefHasUsedAgainDidNotComeBeforeTheRaid(t *testing.T) {
	for _, locked := range []bool{false, true} {
		s := stretchstore.Open(memstore.New())
		honest := arrival(1, event.Hash{}, 1, 3, "morphine")
		forged := arrival(1, event.Hash{}, 3, 3, "potassium")
		honest.Wall, forged.Wall = 10, 30
		s.Add(honest, ample)
		if locked {
			s.LockAll(stretchstore.Openers{Handover: [32]byte{9}}, rand.NewChaCha8([32]byte{}))
		}
		s.Add(forged, ample)
		if got := s.CameBy(20); !slices.Equal(got, firstWrites(2)) {
			t.Errorf("locked: %t; it says %v", locked, got)
		}
	}
}
