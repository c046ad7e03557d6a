package server

import (
	"testing"

	"lifeboat/internal/core/server/air/delivery"
	"lifeboat/internal/core/server/known/ledger"
	"lifeboat/internal/core/server/safety/replication"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store/storetest"
)

func TestAnIndexThatCouldNotBeMadeIsMadeAgain(t *testing.T) {
	c := newCrowd(t, event.SafeCopies)
	c.stamp(2 * replication.ManyUnnamed)
	c.writes.replicator.SpreadIndexes()
	kept := func() bool { // an index that was sealed for keepers is used again, so nothing new is made
		made := delivery.Sources{}
		c.writes.replicator.IndexRuns(made, c.writes.replicator.Unnamed())
		return len(made) == 0
	}
	if !kept() {
		t.Fatal("the keepers' index is not kept")
	}
	c.air.lanes.Add(c.phones[0], delivery.Prompt, delivery.Runs(wire.Runs{}, delivery.Source{
		Quick: true, Runs: func() ([]run.Run, error) { return nil, ledger.ErrStale },
	}))
	c.startDeliveries(delivery.Prompt)
	if !c.phones[0].Closed || c.phones[1].Closed || kept() {
		t.Errorf("the failure ends the first connection: %v; and the second: %v; the index is kept: %v", c.phones[0].Closed, c.phones[1].Closed, kept())
	}
	var named event.Spans
	for _, source := range c.writes.replicator.IndexRuns(delivery.Sources{}, c.writes.replicator.Unnamed()) {
		runs, err := source.Runs()
		storetest.Must(t, err)
		for _, r := range runs {
			named = named.Union(event.Spans{r.Seal.Span()})
		}
	}
	if named.Len() != 2*replication.ManyUnnamed {
		t.Errorf("the next phone would be sent the index of %v", named)
	}
}
