package replication

import (
	"testing"
	"time"

	"lifeboat/internal/core/server/air/delivery"
	"lifeboat/internal/core/server/known/history/historytest"
	"lifeboat/internal/format/codec"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store/storetest"
)

// rounds calls a step every millisecond for a while, and counts how often a time that it keeps has moved.
func (c *crowd) rounds(during time.Duration, last *time.Duration, step func()) (n int) {
	for range during / time.Millisecond {
		c.clock.Now.Mono += time.Millisecond
		if step(); *last == c.clock.Now.Mono {
			n++
		}
	}
	return n
}

func TestALargeSiteCountsCopiesLessOften(t *testing.T) {
	for phones, want := range map[int]int{180: 100, 2000: 10} {
		c := newCrowd(t, phones)
		got := c.rounds(100*time.Millisecond, &c.liveCount.last, func() {
			c.Recount()
			c.Count(noShares)
		})
		if got != want {
			t.Errorf("%d phones were counted %d times in 100 ms, not %d", phones, got, want)
		}
	}
}

// Counting thousands of pieces in every round would stall a large site's server as its rebuild ends.
func TestABacklogInThousandsOfPiecesSitsOutRoundsOfCopies(t *testing.T) {
	for pieces, want := range map[uint32]int{400: 20, 2000: 5} {
		c := newCrowd(t, 0)
		c.stamp(2 * int(pieces))
		for n := range pieces {
			c.backlog = c.backlog.Extend(event.Position{Term: c.history.Term(), Seq: 2*n + 1}.Span())
		}
		if got := c.rounds(20*CopyEvery, &c.backlogSpread, func() {
			if c.CopiesDue(false) {
				c.SpreadCopies(Round{})
			}
		}); got != want {
			t.Errorf("a backlog in %d pieces was in %d of 20 rounds, not %d", pieces, got, want)
		}
	}
}

// wantNoPositionSkipped fails if the messages up to any one of them show a position, and not every earlier one.
func wantNoPositionSkipped(t *testing.T, messages []wire.Message, wanted event.Spans) {
	t.Helper()
	var shown event.Spans
	for _, m := range messages {
		for _, r := range m.(*wire.Runs).Runs {
			shown = shown.Union(event.Spans{r.Seal.Span()})
		}
		if !shown.Covers(shown.FromStart()[0]) {
			t.Errorf("a phone that lost its server now would have only %v", shown)
		}
	}
	if left := wanted.Minus(shown); len(left) > 0 {
		t.Errorf("%v was not sent", left)
	}
}

// acrossTwoPages stamps over a page of entries. It returns the first page's last, and the second's first and third.
func (c *crowd) acrossTwoPages() event.Spans {
	end := c.stamp(1)[0].Page().To
	signer := historytest.New(c.t).Signer()
	for span := range c.stamp(int(end) + 2).ByPage() { // copies are sized by the stored runs
		read, _ := c.history.Ledger.Reader(span)
		entries, err := read()
		storetest.Must(c.t, err)
		_, _, err = c.history.Runs.Add(signer.Seal(entries, run.Whole, codec.Quick))
		storetest.Must(c.t, err)
	}
	term := c.history.Term()
	return event.Spans{{Term: term, From: end, To: end + 1}, {Term: term, From: end + 3, To: end + 3}}
}

func TestCopiesOfTwoPagesNeverShowAPositionBeforeAnEarlierOne(t *testing.T) {
	c := newCrowd(t, 1)
	set := c.acrossTwoPages()
	c.sendCopies(delivery.Sources{}, c.phones[0], delivery.Prompt, set, 1<<20, false)
	sent[*wire.Runs](c)
	wantNoPositionSkipped(t, c.out, set)
}

func TestAnIndexThatGoesAheadSkipsNoPosition(t *testing.T) {
	c := newCrowd(t, 1)
	set := c.acrossTwoPages()
	for _, index := range c.IndexAhead(delivery.Sources{}, c.phones[0], set) {
		c.lanes.Add(c.phones[0], delivery.Prompt, delivery.Runs(wire.Runs{}, index))
	}
	sent[*wire.Runs](c)
	wantNoPositionSkipped(t, c.out, set.FromStart().Minus(set))
}
