//go:build unix

package story

import (
	"context"
	"os"
	"time"

	"lifeboat/check/record"
)

// The two time limits are the product's only where the machine runs it. So a timed spell first waits for the machine to
// be steady, and says how the machine did meanwhile. It is timed once, and no stall excuses a miss.

// steady is the longest stall of a machine that is fit to time anything on.
const steady = 100 * time.Millisecond

// stallDuring gives the longest that this machine took, during a spell, to wake a sleeper and sync one byte.
func (s *site) stallDuring(spell func()) (longest time.Duration) {
	const nap = 20 * time.Millisecond
	file := get(os.Create(s.path("pulse")))
	defer file.Close()
	stop := background(s.ctx, func(ctx context.Context) {
		for ctx.Err() == nil {
			began := time.Now()
			time.Sleep(nap)
			_, _ = file.WriteAt([]byte{1}, 0) // a disk that fails shows elsewhere
			_ = file.Sync()
			longest = max(longest, time.Since(began)-nap)
		}
	})
	defer stop()
	spell()
	stop()
	return longest
}

// awaitSteadyMachine waits for three steady seconds in a row, or until its patience ends.
func (s *site) awaitSteadyMachine() {
	for began := time.Now(); time.Since(began) < patience && s.ctx.Err() == nil; {
		if s.stallDuring(func() { time.Sleep(3 * time.Second) }) < steady {
			return
		}
	}
}

// calmWithNoServer records a spell of an outage in which nothing is done to the site.
func (s *site) calmWithNoServer(what string, length time.Duration) {
	s.awaitSteadyMachine()
	stall := s.stallDuring(func() { time.Sleep(length) })
	s.log.Add(record.Record{Calm: &record.Calm{What: what, Length: length.Milliseconds(), Stall: stall.Milliseconds(), NoServer: true}})
}

// calm times the writes of a spell in which nothing is done to the site.
func (s *site) calm(what string, spell func()) {
	s.awaitSteadyMachine()
	s.log.Calm(what, func() time.Duration { return s.stallDuring(spell) })
}
