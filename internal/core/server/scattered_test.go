package server

import (
	"math/rand/v2"
	"runtime"
	"testing"

	"lifeboat/internal/core/server/safety/replication"
	"lifeboat/internal/model/event"
)

// scattered is a site with no shares yet, each of whose phones keeps some short stretches from all over the history.
func scattered(t testing.TB, phones int) *crowd {
	const stretchesEach = 50
	c, dice := newCrowd(t, phones), rand.New(rand.NewPCG(1, 2))
	stretches := uint32(phones * stretchesEach / event.SafeCopies)
	c.history.Extent = event.Spans{{Term: c.terms.Open(), From: 1, To: 64 * stretches}}
	for i := range stretches {
		first := dice.IntN(phones)
		for n := range event.SafeCopies {
			h := c.phones[(first+7*n)%phones].Client
			h.Duty = h.Duty.Extend(event.Span{Term: c.terms.Open(), From: 64*i + 1, To: 64*i + 64})
			h.Holdings.Whole = h.Duty
			h.Contact = c.clock.Present()
		}
	}
	return c
}

// These counts run on the server's one thread, so nothing is stamped while they last.
var countsOfCopies = map[string]func(*crowd){
	"census":   func(c *crowd) { c.writes.recopier.Count(replication.Census{ReliedOn: c.upkeep.accounts.ReliedOn}) },
	"exposure": func(c *crowd) { c.Exposure() },
	"unsafe":   func(c *crowd) { c.Unsafe(c.history.Extent) },
}

// Bytes allocated stand for the work, since a busy machine does not change them.
func TestCountingScatteredCopiesGrowsWithTheSiteAndNotItsSquare(t *testing.T) {
	for name, count := range countsOfCopies {
		work := func(phones int) float64 {
			c := scattered(t, phones)
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			count(c)
			runtime.ReadMemStats(&after)
			return float64(after.TotalAlloc - before.TotalAlloc)
		}
		if times := work(800) / work(100); times > 24 {
			t.Errorf("%s: eight times the site takes %.0f times the work", name, times)
		}
	}
}

func BenchmarkScatteredCopies(b *testing.B) {
	for name, count := range countsOfCopies {
		b.Run(name, func(b *testing.B) {
			c := scattered(b, 2000)
			for b.Loop() {
				count(c)
			}
		})
	}
}
