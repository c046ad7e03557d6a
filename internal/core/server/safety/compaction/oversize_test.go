package compaction

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lifeboat/internal/core/server/known/history/historytest"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// Earlier releases counted only bodies towards a page's size.
func TestAPageThatIsTooLargeToSendIsSealedAgainInParts(t *testing.T) {
	const count = 3200
	h := historytest.New(t, "ann")
	h.Site.OpenTermOf(4096)
	entries := h.Stamp(count)
	for i := range entries {
		e := &entries[i]
		e.Entities = nil
		for n := range event.MaxEntities {
			name := fmt.Sprintf("%0*d", event.MaxName, i*event.MaxEntities+n)
			e.Entities = append(e.Entities, event.Entity{Type: name, Key: name})
		}
		e.Counts = slices.Repeat([]uint32{1}, event.MaxEntities)
	}
	old := h.Hold(h.Seal(entries, run.Page))
	if old.Size <= wire.MaxTransfer {
		t.Fatalf("the page has only %d bytes", old.Size)
	}
	c := New(h.History, 1)
	for _, job := range c.Start(time.Second, Load{TermDurable: true}, h.Signer()) {
		result := job()
		c.Finish(result)
		for _, r := range result.Runs {
			h.Hold(r)
		}
		c.Consider(result.Page)
	}
	again := c.Start(time.Second, Load{TermDurable: true}, h.Signer())
	items := h.Runs.InPage(old.Span.Page())
	if len(again) > 0 || len(items) < 2 || slices.Contains(items, old) || !runstore.Sum(items).Whole.Covers(old.Span) {
		t.Errorf("the page is in %d runs, with %d jobs to go", len(items), len(again))
	}
}
