package server

import (
	"testing"

	"lifeboat/internal/core/delivery"
	"lifeboat/internal/core/ledger"
	"lifeboat/internal/format/run"
)

func TestAnIndexThatCouldNotBeMadeIsMadeAgain(t *testing.T) {
	c := newCrowd(t, 2)
	c.stamp(2 * manyUnnamed)
	unread := delivery.Source{Quick: true, Runs: func() ([]run.Run, error) { return nil, ledger.ErrStale }}
	c.indexRuns(c.sentIndexes, c.unnamed)
	for key := range c.sentIndexes {
		c.sentIndexes[key] = unread
	}
	for _, keeper := range c.phones {
		c.sendIndex(keeper, c.unnamed)
		c.startDeliveries(delivery.Prompt)
	}
	if !c.phones[0].Closed || c.phones[1].Closed {
		t.Errorf("the failure ends the first connection: %v; and the second: %v", c.phones[0].Closed, c.phones[1].Closed)
	}
}
