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

// A phone copies a write through its hub if it has not heard within a second that it is safe.
func TestInALongRebuildAWriteTakesOneTurnDownAndItsAuthorHearsAtOnceThatItIsSafe(t *testing.T) {
	c := newCrowd(t, 5)
	c.SetLongRebuild(true)
	for range 3 {
		c.write(c.phones[:2]...)
		c.expectOwed(rebuildCopyEvery, 2)
		if !c.CopiesDue(true) {
			t.Fatal("the copies wait")
		}
		c.confirmAfter(20 * time.Millisecond)
		c.out = nil
		c.expectOwed(time.Millisecond, 0)
		if told := sent[*wire.Safe](c); told != 2 {
			t.Errorf("%d authors were told with their receipts", told)
		}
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
