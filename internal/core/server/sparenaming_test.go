package server

import (
	"testing"

	"lifeboat/internal/core/server/air/delivery"
	"lifeboat/internal/core/server/safety/replication"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

// A spare that took over with only the later entries would have a gap that nothing names.
func TestANewSpareIsShownNoPositionWithoutTheIndexOfEarlierOnes(t *testing.T) {
	c := newCrowd(t, 1)
	spare := c.phones[0]
	spare.Client.Mirror = &trust.Key{}
	c.stamp(5)
	c.writes.replicator.SpreadCopies(replication.Round{})
	c.clients.Mirrors = append(c.clients.Mirrors, spare.Client)
	c.stamp(3)
	c.writes.replicator.SpreadCopies(replication.Round{})
	c.startDeliveries(delivery.Express)
	var named event.Spans
	for _, m := range sent[*wire.Runs](c) {
		for _, r := range m.Runs {
			named = named.Union(event.Spans{r.Seal.Span()})
		}
	}
	if named.Len() != 8 {
		t.Errorf("the spare was sent %v", named)
	}
}
