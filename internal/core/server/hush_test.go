package server

import (
	"testing"
	"time"

	"lifeboat/internal/core/server/air/pingrate"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// rebuildOf has the crowd's last phone offer so many entries of an earlier term.
func (c *crowd) rebuildOf(entries uint32) {
	offered := event.Span{Term: event.NewTerm(0, 1).WithPageSize(DefaultPageSize), From: 1, To: entries}
	h := c.phones[len(c.phones)-1].Client
	h.Holdings = h.Holdings.With(offered, run.Whole|run.Paged)
	h.Ready = true
	c.history.Extent = c.history.Extent.OfTerm(c.terms.Open()).Union(event.Spans{offered})
	c.rebuild.fetcher.Resurvey()
	c.now.Mono += time.Second
	c.survey()
	c.reviewHush()
}

func TestAnAppThatNeverPingsIsToldWhenALongRebuildBeginsAndEnds(t *testing.T) {
	c := newCrowd(t, 3)
	c.rebuildOf(pingrate.WhileMissing)
	for range 2 {
		c.onEcho(c.phones[0], &wire.Echo{})
	}
	if pongs := sent[*wire.Ping](c); len(pongs) != 1 || !pongs[0].Hush {
		t.Errorf("it is sent %v", pongs)
	}
	c.wasWorking = true
	c.rebuildOf(pingrate.WhileMissing - 1)
	sent[*wire.Ping](c)
	c.wasWorking = false
	c.now.Mono += time.Second
	c.reviewHush()
	c.onEcho(c.phones[0], &wire.Echo{})
	if pongs := sent[*wire.Ping](c); len(pongs) != 1 || pongs[0].Rebuilding {
		t.Errorf("after the rebuild, it is sent %v", pongs)
	}
}

func TestPhonesAreHushedOnlyWhileMuchIsStillToCome(t *testing.T) {
	c := newCrowd(t, 3)
	c.rebuildOf(pingrate.WhileMissing)
	c.pong(c.phones[0])
	if pongs := sent[*wire.Ping](c); !pongs[0].Hush {
		t.Error("a long rebuild hushes nobody")
	}
	c.rebuildOf(pingrate.WhileMissing - 1)
	if pongs := sent[*wire.Ping](c); len(pongs) != 1 || pongs[0].Hush {
		t.Errorf("near the end, the one hushed phone is sent %v", pongs)
	}
}
