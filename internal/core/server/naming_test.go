package server

import (
	"testing"
	"time"

	"lifeboat/internal/core/transfer"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// Sending keepers each new entry's index at every step would crowd out a large site's rebuild.
func TestKeepersAreSentTheIndexInBatches(t *testing.T) {
	c := newCrowd(t, 10)
	for i, step := range []struct {
		stamps   int
		after    time.Duration
		messages int
	}{
		{manyUnnamed + 1, 0, event.SafeCopies},
		{1, 10 * time.Millisecond, 0},
		{1, 40 * time.Millisecond, event.SafeCopies},
		{manyUnnamed + 1, 0, event.SafeCopies},
	} {
		c.stamp(step.stamps)
		c.now.Mono += step.after
		c.spreadIndexes()
		c.pump()
		if got := len(sent[*wire.Runs](c)); got != step.messages {
			t.Errorf("step %d sent %d indexes, not %d", i, got, step.messages)
		}
	}
}

func TestAKeeperIsSentOnlyTheOldestOfALongIndex(t *testing.T) {
	c := newCrowd(t, event.SafeCopies)
	c.stamp(40_000)
	c.spreadIndexes()
	for _, keeper := range c.phones {
		if named := state(keeper).named; len(named) != 1 || named[0].From != 1 || named.Len() != 32_768 {
			t.Errorf("a keeper is being sent %v", named)
		}
	}
}

func TestOutboxesWaitForKeepersThatAreBehindUntilTheyStopNaming(t *testing.T) {
	c := newCrowd(t, 10)
	c.stamp(3 * mostWithLive)
	c.spreadIndexes()
	c.declare(1000, c.phones...)
	if c.pump(); len(sent[*wire.AskOutbox](c)) > 0 {
		t.Error("more writes were asked for, with thousands still to be named")
	}
	c.now.Mono += namingPatience
	c.namedAt = c.now.Mono // a live write has just been named
	if c.pump(); len(sent[*wire.AskOutbox](c)) == 0 {
		t.Error("outboxes wait for keepers that name nothing")
	}
}

// A wide window could ask a thousand phones together, and their entries would have no index on any phone.
func TestNoMoreWritesAreAskedForThanKeepersCanName(t *testing.T) {
	const outbox = 1000
	c := newCrowd(t, 100)
	c.declare(outbox, c.phones...)
	for c.askOutbox(c.transfers.Air(), transfer.Outboxes) > 0 { // as if there were room for all
	}
	if asked := outbox * len(sent[*wire.AskOutbox](c)); asked != 33*outbox {
		t.Errorf("%d writes were asked for at once", asked)
	}
}
