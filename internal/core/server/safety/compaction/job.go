package compaction

import (
	"slices"

	"lifeboat/internal/core/server/known/history"
	"lifeboat/internal/core/server/known/ledger"
	"lifeboat/internal/format/codec"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
)

// A Job makes one page. It may run on any goroutine.
type Job = func() Result

// A Result is the runs that are to take the place of a page's small ones, or why there are none.
type Result struct {
	Page event.Span
	Runs []run.Run
	Err  error
	// Joined is set if the one run is a slice, and lists those that it was made of.
	Joined []runstore.Item
}

func newJob(h *history.History, page event.Span, stretches event.Spans, signer run.Signer) Job {
	read, _ := h.Ledger.Reader(page)
	inside := keptInside(h.Runs.InPage(page))
	return func() Result {
		entries, err := read()
		if err != nil {
			return Result{Page: page, Err: err}
		}
		// A large body that an earlier release put in a page may owe its safety to that page's shares, so it stays in.
		if slices.ContainsFunc(entries, func(e event.Entry) bool { return run.IsLarge(e) && inside.Has(e.Position) }) {
			signer.HoldsApart = false
		}
		runs, err := sealPages(entries, stretches, signer)
		return Result{Page: page, Runs: runs, Err: err}
	}
}

// keptInside is the positions of those of some items that are pages, and that leave no large body out.
func keptInside(items []runstore.Item) event.Spans {
	pages := slices.DeleteFunc(slices.Clone(items), func(it runstore.Item) bool {
		return !history.IsPage(it) || it.Parts.Has(run.Apart)
	})
	return runstore.Sum(pages).Whole
}

// sealPages reads each new run back, and checks every chain in it.
func sealPages(entries []event.Entry, stretches event.Spans, signer run.Signer) (runs []run.Run, err error) {
	for _, stretch := range stretches {
		for _, sealed := range signer.SealAll(ledger.Between(entries, stretch), run.Page, codec.Best) {
			r := sealed.Only(run.Whole)
			if err := r.CheckChains(); err != nil {
				return nil, err
			}
			runs = append(runs, r)
		}
	}
	return runs, nil
}
