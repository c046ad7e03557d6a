package replication

import (
	"slices"
	"testing"
	"time"

	"lifeboat/internal/core/server/air/delivery"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/wire"
)

// confirmAfter has a round of copies sent, and confirmed by its keepers some time later.
func (c *crowd) confirmAfter(took time.Duration) {
	written := c.unsafe
	c.SpreadCopies(Round{})
	keepers := slices.Clone(c.lanes.Waiting(delivery.Express))
	sent[*wire.Runs](c)
	for len(c.lanes.Waiting(delivery.Express)) > 0 {
		for _, job := range c.lanes.Start(delivery.Express, false) {
			c.lanes.Finish(job())
		}
	}
	c.clock.Now.Mono += took
	for _, keeper := range keepers {
		c.Acknowledged(keeper, &wire.Ack{Runs: []wire.Held{{Span: written, Parts: run.Whole, Kept: true}}})
	}
	c.receipts.NoteSafe(c.Count(noShares))
}

func TestAtAPeakAReceiptGoesWithTheWordThatItsWriteIsSafe(t *testing.T) {
	c := newCrowd(t, peakBatches)
	c.write(c.phones...)
	c.expectOwed(0, peakBatches)
	c.confirmAfter(20 * time.Millisecond)
	c.write(c.phones[0])
	c.expectOwed(time.Millisecond, 1)
	if told := sent[*wire.Safe](c); told != peakBatches {
		t.Errorf("%d authors were told that their writes are safe", told)
	}
	for _, m := range c.out {
		if safe, ok := m.(*wire.Safe); ok && len(safe.Positions.Intersect(c.unsafe)) > 0 {
			t.Errorf("%v has no copies, and was called safe", safe.Positions)
		}
	}
}

func TestAtAPeakAReceiptDoesNotWaitLongForKeepers(t *testing.T) {
	c := newCrowd(t, peakBatches)
	c.write(c.phones...)
	c.expectOwed(c.patience()/2, peakBatches)
	c.expectOwed(c.patience(), 0)
}

func TestTheAirIsCrowdedOnlyAtAPeakWhenKeepersAreSlowerThanTheyCanBe(t *testing.T) {
	c := newCrowd(t, 2*peakBatches)
	rounds := func(took time.Duration) bool {
		for range 10 {
			c.write(c.phones...)
			c.confirmAfter(took)
		}
		return c.Crowded()
	}
	const slowDisk = 100 * time.Millisecond
	rounds(slowDisk)
	c.clock.Now.Mono += time.Minute
	if rounds(slowDisk) {
		t.Error("slow disks were taken for a crowd")
	}
	if !rounds(2 * slowDisk) {
		t.Error("a crowd was not noticed")
	}
	if c.clock.Now.Mono += 2 * time.Second; c.Crowded() {
		t.Error("the crowd outlasted the peak")
	}
}
