package server

import (
	"testing"
	"time"

	"lifeboat/internal/core/delivery"
	"lifeboat/internal/model/event"
)

// rounds calls a step every millisecond for a while, and counts how often a time that it keeps has moved.
func (c *crowd) rounds(during time.Duration, last *time.Duration, step func()) (n int) {
	for range during / time.Millisecond {
		c.now.Mono += time.Millisecond
		if step(); *last == c.now.Mono {
			n++
		}
	}
	return n
}

func TestALargeSiteCountsCopiesLessOften(t *testing.T) {
	for phones, want := range map[int]int{180: 100, 2000: 10} {
		c := newCrowd(t, phones)
		got := c.rounds(100*time.Millisecond, &c.counted, func() {
			c.countDue = true
			c.countCopies()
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
			c.backlog = c.backlog.Extend(event.Position{Term: c.term, Seq: 2*n + 1}.Span())
		}
		if got := c.rounds(20*copyEvery, &c.backlogSpread, c.spreadCopies); got != want {
			t.Errorf("a backlog in %d pieces was in %d of 20 rounds, not %d", pieces, got, want)
		}
	}
}

// In the lane of the routine syncs, the backlog's last page would wait behind dozens of them.
func TestTheBacklogsCopiesGoAheadOfSyncs(t *testing.T) {
	c := newCrowd(t, event.SafeCopies)
	c.stamp(100)
	c.backlog = c.unsafe
	c.occupy(delivery.Routine, c.phones...)
	free := c.phones[0].Client.Space.Free
	c.spreadCopies()
	c.pump()
	for _, keeper := range c.phones {
		queued := c.lanes.Undelivered(keeper, delivery.Bulk)
		c.lanes.Cancel(keeper, delivery.Bulk) // which leaves only what has been started
		if keeper.Client.Space.Free == free || c.lanes.Undelivered(keeper, delivery.Bulk) != queued {
			t.Errorf("the backlog is not on its way to phone %d", keeper.Conn)
		}
	}
}
