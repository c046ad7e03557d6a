package replication

import (
	"testing"
	"time"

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
		{ManyUnnamed + 1, 0, event.SafeCopies},
		{1, 10 * time.Millisecond, 0},
		{1, 40 * time.Millisecond, event.SafeCopies},
		{ManyUnnamed + 1, 0, event.SafeCopies},
	} {
		c.stamp(step.stamps)
		c.clock.Now.Mono += step.after
		c.SpreadIndexes()
		if got := sent[*wire.Runs](c); got != step.messages {
			t.Errorf("step %d sent %d indexes, not %d", i, got, step.messages)
		}
	}
}

func TestAKeeperIsSentOnlyTheOldestOfALongIndex(t *testing.T) {
	c := newCrowd(t, event.SafeCopies)
	c.stamp(40_000)
	c.SpreadIndexes()
	for _, keeper := range c.phones {
		if named := c.keepers.Of(keeper).named; len(named) != 1 || named[0].From != 1 || named.Len() != 32_768 {
			t.Errorf("a keeper is being sent %v", named)
		}
	}
}

// Full phones go on naming live writes while they drop a backlog's index.
func TestOnlyTheOldestEntryShowsThatKeepersAreNaming(t *testing.T) {
	c := newCrowd(t, 10)
	c.stamp(3 * shortIndex)
	c.SpreadIndexes()
	if !c.NamingBehind() {
		t.Error("naming is not behind, with thousands still to be named")
	}
	c.clock.Now.Mono += namingPatience
	c.naming.namedAt = c.now() // a live write has just been named
	if c.NamingBehind() {
		t.Error("outboxes would wait for keepers that name nothing")
	}
}
