package replication

import (
	"testing"
	"time"

	"lifeboat/internal/format/wire"
)

// expectOwed lets some time pass, and counts the phones that then still wait for a receipt.
func (c *crowd) expectOwed(after time.Duration, want int) {
	c.t.Helper()
	c.clock.Now.Mono += after
	c.receipts.Send(Round{}, false)
	if len(c.receipts.debtors) != want {
		c.t.Fatalf("%d phones are owed a receipt, not %d", len(c.receipts.debtors), want)
	}
}

func TestAReceiptCarriesAShortIndexAndWaitsForKeepersToTakeALongerOne(t *testing.T) {
	c := newCrowd(t, 1)
	c.stamp(ManyUnnamed)
	c.write(c.phones...)
	c.expectOwed(0, 0)
	c.stamp(2 * ManyUnnamed)
	c.write(c.phones...)
	c.expectOwed(time.Millisecond, 1)
	c.naming.unnamed = nil
	c.expectOwed(time.Millisecond, 0)
}

// If every waiting receipt took the whole unnamed index at the same moment, they would starve the rebuild.
func TestLongIndexesGoWithOneReceiptAtATime(t *testing.T) {
	c := newCrowd(t, 20)
	c.stamp(2 * shortIndex)
	c.write(c.phones...)
	c.expectOwed(0, 20)
	c.expectOwed(receiptPatience, 19)
	c.expectOwed(receiptPatience/2, 19)
	c.expectOwed(receiptPatience/2, 18)
}

func TestNoReceiptCarriesALongIndexWhileKeepersAreNaming(t *testing.T) {
	c := newCrowd(t, 1)
	c.stamp(2 * shortIndex)
	c.write(c.phones...)
	for range 10 {
		c.naming.namedAt = c.clock.Now.Mono
		c.expectOwed(receiptPatience/2, 1)
	}
	c.expectOwed(receiptPatience, 0)
}

// Looking at every waiting receipt at every step would fill a large site's deciding thread.
func TestThousandsOfWaitingReceiptsAreLookedAtLessOften(t *testing.T) {
	c := newCrowd(t, 1000)
	c.stamp(2 * shortIndex)
	c.write(c.phones...)
	c.peak = peak{} // they are to wait only for their index
	c.expectOwed(0, 1000)
	c.naming.unnamed = nil
	c.expectOwed(time.Millisecond, 1000)
	c.expectOwed(20*time.Millisecond, 0)
}

func TestTheWordThatAWriteIsSafeWaitsForTheNextReceiptButNotForLong(t *testing.T) {
	c := newCrowd(t, 3)
	told := func(after time.Duration) int {
		c.clock.Now.Mono += after
		c.receipts.Send(Round{}, false)
		c.receipts.TellSafe(true)
		return sent[*wire.Safe](c)
	}
	makeSafe := func() {
		written := c.stamp(1)
		for _, phone := range c.phones[:2] {
			c.receipts.Declare(phone, written)
		}
		c.receipts.NoteSafe(written)
	}
	makeSafe()
	if told(time.Second) != 2 {
		t.Error("a connection's first word was held back")
	}
	makeSafe()
	if told(safeWaits/2) != 0 {
		t.Error("it took a turn of its own at once")
	}
	c.write(c.phones[0])
	if told(0) != 1 {
		t.Error("it did not go with a receipt")
	}
	if told(safeWaits/2) != 1 {
		t.Error("it waits too long")
	}
}

// BenchmarkWaitingReceipts is one tick of a rebuild in which 2,000 phones wait for keepers to name their backlogs.
func BenchmarkWaitingReceipts(b *testing.B) {
	c := newCrowd(b, 2000)
	c.stamp(2 * shortIndex)
	for range 5 {
		c.write(c.phones...)
	}
	for b.Loop() {
		c.clock.Now.Mono += 10 * time.Millisecond
		c.naming.namedAt = c.clock.Now.Mono
		c.receipts.Send(Round{WasRebuilding: true}, false)
	}
}
