package server

import (
	"testing"
	"time"

	"lifeboat/internal/core/server/air/delivery"
	"lifeboat/internal/core/server/air/transfer"
	"lifeboat/internal/core/server/safety/replication"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// Receipts wait for the keepers' index, so it must not queue behind the copies that those keepers are being sent.
func TestIndexesAndReceiptsDoNotWaitBehindCopies(t *testing.T) {
	c := newCrowd(t, event.SafeCopies)
	c.occupy(delivery.Express, c.phones...)
	c.pump()
	c.stamp(replication.ManyUnnamed + 1)
	c.writes.replicator.SpreadIndexes()
	if c.pump(); len(sent[*wire.Runs](c)) != len(c.phones) {
		t.Error("an index is waiting")
	}
	c.write(c.phones...)
	c.sendReceipts()
	if c.pump(); len(sent[*wire.Runs](c)) != len(c.phones) {
		t.Error("a receipt is waiting")
	}
}

func TestNothingOvertakesAnIndex(t *testing.T) {
	for lane := delivery.Prompt + 1; lane < delivery.LaneCount; lane++ {
		c := newCrowd(t, 1)
		c.occupy(delivery.Prompt, c.phones...)
		c.air.lanes.Add(c.phones[0], lane, delivery.Ready(&wire.Runs{}))
		if c.pump(); len(sent[*wire.Runs](c)) > 0 {
			t.Errorf("lane %d went ahead of an index that it may count on", lane)
		}
	}
}

func TestCopiesThatFillTheChannelDoNotStarveOutboxes(t *testing.T) {
	c := newCrowd(t, 10)
	c.occupy(delivery.Express, c.phones...)
	c.declare(1000, c.phones...)
	if c.pump(); len(sent[*wire.AskOutbox](c)) > 1 {
		t.Error("several outboxes are asked for on a channel that is full")
	}
	for range 8 {
		c.pump()
		c.now.Mono += 10 * time.Millisecond
		for _, phone := range c.phones {
			for id := range uint32(2 * len(c.phones)) {
				for range 4 {
					c.onGot(*c.now, phone, &wire.Got{Transfer: id, Spread: 2000})
				}
			}
		}
	}
	if len(sent[*wire.AskOutbox](c)) == 0 || c.air.transfers.Downloads(transfer.Express) == 0 {
		t.Error("no outbox is asked for while copies are on their way")
	}
}
