package server

import (
	"testing"
	"time"

	"lifeboat/internal/core/server/air/transfer"
	"lifeboat/internal/format/wire"
)

func TestOutboxesWaitForKeepersThatAreBehindUntilTheyStopNaming(t *testing.T) {
	c := newCrowd(t, 10)
	c.stamp(6000)
	c.writes.replicator.SpreadIndexes()
	c.declare(1000, c.phones...)
	if c.pump(); len(sent[*wire.AskOutbox](c)) > 0 {
		t.Error("more writes were asked for, with thousands still to be named")
	}
	c.now.Mono += 2 * time.Second
	if c.pump(); len(sent[*wire.AskOutbox](c)) == 0 {
		t.Error("outboxes wait for keepers that name nothing")
	}
}

// A wide window could ask a thousand phones together, and their entries would have no index on any phone.
func TestNoMoreWritesAreAskedForThanKeepersCanName(t *testing.T) {
	const outbox = 1000
	c := newCrowd(t, 100)
	c.declare(outbox, c.phones...)
	for c.askOutbox(c.air.transfers.Air(), transfer.Outboxes) > 0 { // as if there were room for all
	}
	if asked := outbox * len(sent[*wire.AskOutbox](c)); asked != 33*outbox {
		t.Errorf("%d writes were asked for at once", asked)
	}
}
