package compaction

import (
	"slices"

	"lifeboat/internal/core/server/known/history"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
)

// joinable is some slices of a scattered page that are under one seal, or nil. Each has the whole index, so they are
// made into one before they are copied.
func joinable(h *history.History, page event.Span) []runstore.Item {
	sliced := slices.DeleteFunc(h.Remnants(page), func(it runstore.Item) bool { return !it.Parts.Has(run.Sliced) })
	for _, first := range sliced {
		alike := slices.DeleteFunc(slices.Clone(sliced), func(it runstore.Item) bool { return it.Seal != first.Seal })
		if len(alike) > 1 {
			return alike
		}
	}
	return nil
}

func newJoinJob(runs *runstore.Store, page event.Span, items []runstore.Item) Job {
	return func() Result {
		var joiner run.Joiner
		for _, it := range items {
			r, err := runs.Read(it)
			if err == nil {
				err = joiner.Add(r)
			}
			if err != nil {
				return Result{Page: page, Err: err}
			}
		}
		joined := joiner.Run()
		if err := joined.CheckChains(); err != nil {
			return Result{Page: page, Err: err}
		}
		return Result{Page: page, Runs: []run.Run{joined}, Joined: items}
	}
}

// DropJoined removes the slices that a result's run was made of. The caller must have stored that.
func (c *Compactor) DropJoined(result Result) {
	joined := runstore.ItemOf(result.Runs[0]).Remnant()
	has := func(it runstore.Item) bool { return it.Includes(joined) }
	items := c.history.Runs.InPage(result.Page)
	i := slices.IndexFunc(items, has)
	if i < 0 {
		return
	}
	kept := items[i]
	for _, it := range result.Joined {
		if it.Key != kept.Key {
			c.history.Runs.Remove(it)
		}
	}
	c.Consider(result.Page) // it may have slices of another seal
}
