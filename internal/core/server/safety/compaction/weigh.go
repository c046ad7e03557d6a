package compaction

import (
	"lifeboat/internal/core/server/known/history"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
)

// A Weight is how large a page would be if it were closed now. It is zero if the page cannot be read.
type Weight struct {
	Page  event.Span
	Bytes int
}

// Weigh returns a job that makes a page only to measure it.
func Weigh(h *history.History, page event.Span, signer run.Signer) func() Weight {
	job := newJob(h, page, h.Ledger.Known().Within(page), signer)
	return func() Weight {
		weight := Weight{Page: page}
		for _, r := range job().Runs {
			if history.IsPage(runstore.ItemOf(r)) {
				for _, part := range r.Data {
					weight.Bytes += len(part)
				}
			}
		}
		return weight
	}
}
