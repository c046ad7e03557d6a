// Package compaction decides when the small runs of a finished page are turned into one page, compressed hard.
//
// Entries are first stored in many small runs, which are quick to seal. A page is several times smaller, and is the
// form in which history is copied to phones and coded into shares. Making one takes about as long as decoding ten,
// so the decision is mostly one of who gets the cores: staff who wait to read, or the backlog that waits to be copied.
//
// Its invariants:
//  1. The page that is being filled is never compacted, nor one that the ledger is still decoding.
//  2. Another term's page waits until the rebuild is over, because more of it may be coming, and each new seal of a page
//     makes its shares useless.
//  3. Another term's page also waits until the open term is durable. A page that outlived the term that sealed it could
//     be checked by nobody.
//  4. A page takes the place of its small runs only after it has been read back and every chain in it checked.
//
// A Compactor stores nothing. It returns jobs, and the caller stores the runs that they make. Of a page that will not
// come back whole, it makes one slice of all that have come (join.go).
package compaction

import (
	"cmp"
	"slices"
	"time"

	"lifeboat/internal/core/server/known/history"
	"lifeboat/internal/core/server/known/ledger"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
)

// MaxInMemory is how many stamped entries stay in memory while a rebuild leaves no time to make their pages.
const MaxInMemory = 100_000

const (
	// With more pages than this waiting to be decoded, it is the cores and not the channel that hold the rebuild up.
	manyUndecoded = 8
	// The backlog has one copy, so its pages give way to decoding for no longer than this.
	longestYield = 5 * time.Second
	// While compaction gives way, one core in this many still makes pages. Stamping has only one thread, and leaves a
	// larger server some idle.
	coresToCompactEarly = 4
)

// A Compactor is the pages that may need to be made, and those that are being made.
type Compactor struct {
	history *history.History
	workers int

	waiting []event.Span
	running []event.Span
	yielded time.Duration // when pages first gave way to the decoders, or zero
}

// Load is what else the server is doing.
type Load struct {
	Rebuilding    bool // history is still being fetched, decoded or filled in
	BacklogComing bool // outboxes are being stamped, and need every core
	BacklogUnsafe bool // some of the backlog has yet to be copied
	TermDurable   bool // the opening of the open term is known to be on disk
	// Wanted reports whether the copies of a page are waiting for it. In a rebuild, no other page is made.
	Wanted func(page event.Span) bool
}

// New returns a Compactor that will look at every stored page, with so many jobs at once at most.
func New(h *history.History, workers int) *Compactor {
	return &Compactor{history: h, workers: workers, waiting: h.Runs.Pages()}
}

// Closed notes that the server will stamp no more in a page.
func (c *Compactor) Closed(page event.Span) { c.waiting = append(c.waiting, page) }

// Consider has a page looked at again, because its runs may have changed.
func (c *Compactor) Consider(page event.Span) {
	if !slices.Contains(c.waiting, page) {
		c.waiting = append(c.waiting, page)
	}
}

// ConsiderAll has every stored page looked at again.
func (c *Compactor) ConsiderAll() { c.waiting = c.history.Runs.Pages() }

// Skip leaves a page alone until it is next considered.
func (c *Compactor) Skip(page event.Span) { c.waiting = without(c.waiting, page) }

// Waiting reports whether any page has still to be looked at.
func (c *Compactor) Waiting() bool { return len(c.waiting) > 0 }

// Running reports whether any page is being made.
func (c *Compactor) Running() bool { return len(c.running) > 0 }

// Jobs is how many pages are being made.
func (c *Compactor) Jobs() int { return len(c.running) }

// Pending is the pages that are waiting or being made.
func (c *Compactor) Pending() []event.Span { return slices.Concat(c.waiting, c.running) }

// IsPending reports whether a page is one of those.
func (c *Compactor) IsPending(page event.Span) bool {
	return slices.Contains(c.waiting, page) || slices.Contains(c.running, page)
}

// Start returns a job for each page that should be made now. The caller passes each job's result to Finish.
func (c *Compactor) Start(now time.Duration, load Load, signer run.Signer) (jobs []Job) {
	atOnce := c.jobsAllowed(now, load)
	if atOnce == 0 {
		return nil
	}
	h := c.history
	// Phones lack the newest pages, and mostly have the older ones in some form.
	slices.SortStableFunc(c.waiting, func(a, b event.Span) int { return cmp.Compare(b.Term, a.Term) })
	c.waiting = slices.DeleteFunc(c.waiting, func(page event.Span) (done bool) {
		earlier := page.Term != h.Term()
		if earlier && (load.Rebuilding || !load.TermDurable) || h.Ledger.Absorbing(page) || slices.Contains(c.running, page) {
			return false
		}
		if !h.Opened(page.Term) || page == h.Filling() {
			return true
		}
		if load.Rebuilding && !load.Wanted(page) {
			return false
		}
		stretches := h.Loose(page)
		sliced := joinable(h, page)
		if len(stretches)+len(sliced) == 0 {
			c.dropOversize(page)
			return true
		}
		// An earlier term's page leaves a core for the backlog, whose copies have to be compressed too.
		crowding := earlier && load.BacklogUnsafe && len(c.running) >= max(1, c.workers-1)
		if len(c.running) >= atOnce || crowding || c.runningBytes() >= ledger.MaxBytesInJobs {
			return false
		}
		c.running = append(c.running, page)
		if len(stretches) > 0 {
			jobs = append(jobs, newJob(h, page, stretches, signer))
		} else {
			jobs = append(jobs, newJoinJob(h.Runs, page, sliced))
		}
		return true
	})
	return jobs
}

// runningBytes is the size of the pages that are being made.
func (c *Compactor) runningBytes() (bytes int64) {
	for _, page := range c.running {
		bytes += c.history.Ledger.PageBytes(page)
	}
	return bytes
}

// dropOversize removes a run that is too large to be sent, once others have all that it has.
func (c *Compactor) dropOversize(page event.Span) {
	items := slices.Clone(c.history.Runs.InPage(page))
	if !slices.ContainsFunc(items, runstore.Item.IsOversize) {
		return
	}
	others := runstore.Sum(slices.DeleteFunc(slices.Clone(items), runstore.Item.IsOversize))
	for _, it := range items {
		if it.IsOversize() && others.Index.Covers(it.Span) && len(it.Carries().Minus(others.Whole)) == 0 {
			c.history.Runs.Remove(it)
		}
	}
}

// Finish notes that a job has ended, well or badly.
func (c *Compactor) Finish(result Result) { c.running = without(c.running, result.Page) }

// jobsAllowed is how many pages may be in the making. While compaction gives way, it has the ledger move stamped entries
// out of memory, since no page will soon take their place.
func (c *Compactor) jobsAllowed(now time.Duration, load Load) int {
	if load.BacklogComing {
		c.yielded = 0
	}
	switch {
	case load.BacklogComing || c.yieldsToDecoding(now):
		c.history.Ledger.Spill(MaxInMemory)
		return c.workers / coresToCompactEarly
	case load.Rebuilding:
		return max(1, c.workers-1)
	}
	return c.workers // syncs wait for these pages
}

// yieldsToDecoding reports whether making pages should wait for the decoding that staff need in order to read.
// On a server that is short of cores, the backlog is safe little sooner for going first.
func (c *Compactor) yieldsToDecoding(now time.Duration) bool {
	if c.history.Ledger.Queued() <= manyUndecoded {
		return false
	}
	c.yielded = cmp.Or(c.yielded, now)
	return now-c.yielded < longestYield
}

func without(pages []event.Span, page event.Span) []event.Span {
	return slices.DeleteFunc(pages, func(other event.Span) bool { return other == page })
}
