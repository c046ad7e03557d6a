package server

import (
	"testing"

	"lifeboat/internal/core/server/air/delivery"
	"lifeboat/internal/model/event"
)

// In the lane of the routine syncs, the backlog's last page would wait behind dozens of them.
func TestTheBacklogsCopiesGoAheadOfSyncs(t *testing.T) {
	c := newCrowd(t, event.SafeCopies)
	c.stamp(100)
	c.writes.replicator.Defer(c.writes.replicator.Unsafe())
	c.occupy(delivery.Routine, c.phones...)
	free := c.phones[0].Client.Space.Free
	c.spreadCopies()
	c.pump()
	for _, keeper := range c.phones {
		queued := c.air.lanes.Undelivered(keeper, delivery.Bulk)
		c.air.lanes.Cancel(keeper, delivery.Bulk) // which leaves only what has been started
		if c.writes.replicator.Promised(keeper).Len() != 100 || keeper.Client.Space.Free == free || c.air.lanes.Undelivered(keeper, delivery.Bulk) != queued {
			t.Errorf("the backlog is not on its way to phone %d", keeper.Conn)
		}
	}
}
