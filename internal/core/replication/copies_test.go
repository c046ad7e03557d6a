package replication

import (
	"testing"
	"time"

	"lifeboat/internal/model/event"
)

// rounds calls a step every millisecond for a while, and counts how often a time that it keeps has moved.
func (c *crowd) rounds(during time.Duration, last *time.Duration, step func()) (n int) {
	for range during / time.Millisecond {
		c.clock.Now.Mono += time.Millisecond
		if step(); *last == c.clock.Now.Mono {
			n++
		}
	}
	return n
}

func TestALargeSiteCountsCopiesLessOften(t *testing.T) {
	for phones, want := range map[int]int{180: 100, 2000: 10} {
		c := newCrowd(t, phones)
		got := c.rounds(100*time.Millisecond, &c.liveCount.last, func() {
			c.Recount()
			c.Count(noShares)
		})
		if got != want {
			t.Errorf("%d phones were counted %d times in 100 ms, not %d", phones, got, want)
		}
	}
}

// Counting thousands of pieces in every round would stall a large site's server as its rebuild ends.
func TestABacklogInThousandsOfPiecesSitsOutRoundsOfCopies(t *testing.T) {
	for pieces, want := range map[uint32]int{400: 20, 2000: 5} {
		c := newCrowd(t, 0)
		c.stamp(2 * int(pieces))
		for n := range pieces {
			c.backlog = c.backlog.Extend(event.Position{Term: c.history.Term(), Seq: 2*n + 1}.Span())
		}
		if got := c.rounds(20*CopyEvery, &c.backlogSpread, func() {
			if c.CopiesDue(false) {
				c.SpreadCopies(Round{})
			}
		}); got != want {
			t.Errorf("a backlog in %d pieces was in %d of 20 rounds, not %d", pieces, got, want)
		}
	}
}
