package server

import (
	"testing"
	"time"
)

// expectOwed lets some time pass, and counts the phones that then still wait for a receipt.
func (c *crowd) expectOwed(after time.Duration, want int) {
	c.t.Helper()
	c.now.Mono += after
	if c.sendReceipts(); len(c.debtors) != want {
		c.t.Fatalf("%d phones are owed a receipt, not %d", len(c.debtors), want)
	}
}

func TestALiveReceiptDoesNotWaitForKeepers(t *testing.T) {
	c := newCrowd(t, 1)
	c.stamp(2 * manyUnnamed)
	c.write(c.phones...)
	c.expectOwed(0, 0)
}

// If every waiting receipt took the whole unnamed index at the same moment, they would starve the rebuild.
func TestLongIndexesGoWithOneReceiptAtATime(t *testing.T) {
	c := newCrowd(t, 20)
	c.stamp(2 * mostWithLive)
	c.write(c.phones...)
	c.expectOwed(0, 20)
	c.expectOwed(receiptPatience, 19)
	c.expectOwed(receiptPatience/2, 19)
	c.expectOwed(receiptPatience/2, 18)
}

func TestNoReceiptCarriesALongIndexWhileKeepersAreNaming(t *testing.T) {
	c := newCrowd(t, 1)
	c.stamp(2 * mostWithLive)
	c.write(c.phones...)
	for range 10 {
		c.namedAt = c.now.Mono
		c.expectOwed(receiptPatience/2, 1)
	}
	c.expectOwed(receiptPatience, 0)
}

// Looking at every waiting receipt at every step would fill a large site's deciding thread.
func TestThousandsOfWaitingReceiptsAreLookedAtLessOften(t *testing.T) {
	c := newCrowd(t, 1000)
	c.stamp(2 * mostWithLive)
	c.write(c.phones...)
	c.expectOwed(0, 1000)
	c.unnamed = nil
	c.expectOwed(time.Millisecond, 1000)
	c.expectOwed(20*time.Millisecond, 0)
}
