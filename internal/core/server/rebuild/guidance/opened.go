package guidance

import (
	"maps"
	"slices"
	"time"

	"lifeboat/internal/core/server/known/history"
	"lifeboat/internal/format/census"
	"lifeboat/internal/format/directory"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
)

const (
	// The pages that an opened chart lacks go first for this long. A reader that still waits asks again.
	awaitedFor = 3 * time.Second
	// One chart puts so many pages first at a time, and all of them so many, so that readers cannot reorder a whole rebuild.
	maxAwaitedByChart = 8
	maxAwaited        = 4 * maxAwaitedByChart
)

// Opened is the pages that opened charts lack. It tells the planner what is wanted first, and what can wait.
type Opened struct {
	history    *history.History
	consultant *Consultant
	care       census.Care
	now        *clock.Now
	recent     time.Duration
	pages      map[event.Span]awaited
}

type awaited struct {
	level run.Parts
	until time.Duration
}

// NewOpened is told how far back a chart in use needs every record.
func NewOpened(h *history.History, consultant *Consultant, care census.Care, now *clock.Now, recent time.Duration) *Opened {
	return &Opened{history: h, consultant: consultant, care: care, now: now, recent: recent, pages: map[event.Span]awaited{}}
}

// Await puts first the newest of a chart's pages that are not here at some level, and reports whether that is news to
// the planner. Those that are here are decoded first.
func (o *Opened) Await(pages event.Spans, level run.Parts, has func(event.Span, run.Parts) event.Spans) (changed bool) {
	maps.DeleteFunc(o.pages, func(_ event.Span, a awaited) bool { return a.until < o.now.Mono })
	left := maxAwaitedByChart
	for _, page := range slices.Backward(pages.Pages()) {
		if has(page, level).Covers(page) {
			o.history.Ledger.Hurry(page, level)
			delete(o.pages, page)
			continue
		}
		old, waiting := o.pages[page]
		if left == 0 || !waiting && len(o.pages) >= maxAwaited {
			break
		}
		left--
		o.pages[page] = awaited{level: level | old.level, until: o.now.Mono + awaitedFor}
		changed = changed || old.level != level|old.level
	}
	return changed
}

// Arrived has the ledger take first a run that an opened chart needs, or the charts in use. Old pages' essentials
// can come as fast as the ledger takes them, and would keep it waiting until the last.
func (o *Opened) Arrived(it runstore.Item, wall int64) {
	page := it.Span.Page()
	if page.Term == o.history.Term() {
		return
	}
	level := o.Awaited(page)
	spared := o.Spared()
	if !it.Parts.Has(run.Paged) || len(spared) > 0 && !spared.Covers(it.Span) || it.Time >= o.RecentSince(wall) {
		level = run.Whole
	}
	if level != 0 {
		o.history.Ledger.Hurry(page, level)
	}
}

// Awaited is how much of a page an opened chart is waiting for, or zero.
func (o *Opened) Awaited(page event.Span) run.Parts {
	if a := o.pages[page]; a.until >= o.now.Mono {
		return a.level
	}
	return 0
}

// Spared is the positions that the snapshot stands in for, or is likely to once it has come.
func (o *Opened) Spared() event.Spans {
	if snapshot := o.consultant.Guide().Snapshot(); snapshot.Suits(o.care) {
		return snapshot.Covers
	}
	return o.consultant.Expected()
}

// Unlisted is the positions that neither an index nor a volume accounts for, once those are at most a volume's worth. Until
// their indexes have come, no chart can show that it has no past.
func (o *Opened) Unlisted() event.Spans {
	listed := o.consultant.Guide().Covered()
	unlisted := o.history.Extent.Minus(listed).Minus(o.history.Ledger.Known())
	if len(listed) == 0 || len(unlisted.Pages()) > directory.VolumePages {
		return nil
	}
	return unlisted
}

// Recent is how many seconds back a chart in use needs every record.
func (o *Opened) Recent() int64 { return int64(o.recent / time.Second) }

// RecentSince is when those records begin, in Unix seconds, given the time in milliseconds. It counts back from the
// last stamp of an earlier term, however long the site has been without a server.
func (o *Opened) RecentSince(wall int64) int64 {
	var newest int64
	for _, page := range o.history.Runs.Pages() {
		stamped, _ := o.history.StampedAt(page)
		newest = max(newest, stamped)
	}
	return min(newest, wall/1000) - o.Recent()
}
