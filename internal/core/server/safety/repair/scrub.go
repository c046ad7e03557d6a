package repair

import (
	"time"

	"lifeboat/internal/format/runstore"
)

const (
	scrubEvery = 2 * time.Second
	// A store drops a damaged record within this long of reporting it.
	dropsWithin = time.Minute
)

// Scrubbed is the result of reading one stored run.
type Scrubbed struct {
	item runstore.Item
	err  error
}

// Scrub returns a job that reads the next stored run and its decoded page, or nil if none is due. It takes the pages in
// turn, and another run of each on every round. The caller passes the result to FinishScrub.
func (r *Repairer) Scrub(now time.Duration) func() Scrubbed {
	runs := r.history.Runs
	if r.scrubbing || now-r.scrubbedAt < scrubEvery || runs.Len() == 0 {
		return nil
	}
	r.scrubbedAt, r.scrubbing = now, true
	r.scrubs++
	pages := runs.Pages()
	items := runs.InPage(pages[r.scrubs%len(pages)])
	round := r.scrubs / len(pages)
	it := items[round%len(items)]
	if gone, found := r.vanished(now); found {
		it = gone
	}
	r.compactor.Consider(it.Span.Page()) // a failed read may have kept it from being compacted
	readDecodedPage, _ := r.history.Ledger.Reader(it.Span.Page())
	return func() Scrubbed {
		_, _ = readDecodedPage() // the ledger rewrites a decoded page that it finds damaged
		_, err := runs.Read(it)
		return Scrubbed{item: it, err: err}
	}
}

// vanished finds a run that the store has lately dropped by itself, so that it need not wait for its turn to be mended.
func (r *Repairer) vanished(now time.Duration) (runstore.Item, bool) {
	if reports := len(r.history.Runs.Damage()); reports != r.reports {
		r.reports, r.suspectUntil = reports, now+dropsWithin
	}
	if now >= r.suspectUntil {
		return runstore.Item{}, false
	}
	gone := r.history.Runs.Vanished()
	if len(gone) == 0 {
		return runstore.Item{}, false
	}
	r.suspectUntil = now + dropsWithin // there may be more
	return gone[0], true
}

// FinishScrub discards the run if it was found damaged.
func (r *Repairer) FinishScrub(result Scrubbed) Needs {
	if r.scrubbing = false; result.err == nil {
		return Needs{}
	}
	return r.Discard(result.item, result.err)
}
