package compaction

import (
	"slices"
	"testing"
	"time"

	"lifeboat/internal/core/server/known/history/historytest"
	"lifeboat/internal/format/run"
)

// smallRuns is a history with one page of an earlier term, in eight small runs.
func smallRuns(t *testing.T) *historytest.Fixture {
	h := historytest.New(t, "ann")
	for entries := range slices.Chunk(h.Stamp(256), 32) {
		h.Hold(h.Seal(entries, run.Whole))
	}
	return h
}

func TestSmallRunsBecomeOnePage(t *testing.T) {
	h := smallRuns(t)
	c := New(h.History, 2)
	jobs := c.Start(time.Second, Load{TermDurable: true}, h.Signer())
	if len(jobs) != 1 {
		t.Fatalf("%d jobs for one page", len(jobs))
	}
	result := jobs[0]()
	c.Finish(result)
	if result.Err != nil || len(result.Runs) != 1 {
		t.Fatalf("%d runs, %v", len(result.Runs), result.Err)
	}
	h.Hold(result.Runs[0])
	if loose := h.Loose(result.Page); len(loose) > 0 || c.IsPending(result.Page) {
		t.Errorf("%v is still loose, or the page is still pending", loose)
	}
}

func TestAnEarlierTermsPageWaits(t *testing.T) {
	for reason, load := range map[string]Load{
		"for the rebuild":     {Rebuilding: true, TermDurable: true},
		"for a durable term":  {},
		"for a core to spare": {BacklogComing: true, TermDurable: true},
	} {
		h := smallRuns(t)
		c := New(h.History, 2)
		if jobs := c.Start(time.Second, load, h.Signer()); len(jobs) > 0 || !c.Waiting() {
			t.Errorf("it does not wait %s", reason)
		}
	}
}
