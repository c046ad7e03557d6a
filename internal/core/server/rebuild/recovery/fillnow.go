package recovery

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"lifeboat/internal/core/server/known/history"
	"lifeboat/internal/format/run"
	"lifeboat/internal/model/event"
)

// FillNow does a Filler's work at once, for an operator who is to be told whether it succeeded. It is given a copy for
// each of some holes, and returns the runs that fill them all, for the caller to store.
func FillNow(h *history.History, copies map[event.Position]event.Event, signer run.Signer) (runs []run.Run, err error) {
	f := NewFiller(h)
	for at, e := range copies {
		f.Offer(at, nil, e)
	}
	for _, page := range slices.SortedFunc(maps.Keys(f.offers), event.CompareSpans) {
		if h.Ledger.Absorbing(page) {
			return nil, errors.New("the records around those events are still coming in; try again in a moment")
		}
		result := newFillJob(h, page, f.offers[page], signer)()
		if result.err != nil {
			return nil, fmt.Errorf("reading the records around those events: %w", result.err)
		}
		if len(result.wrong) > 0 {
			return nil, fmt.Errorf("%s differs from the event that was stamped under its id, and cannot be accepted", result.wrong[0].ID)
		}
		runs = append(runs, result.Runs...)
	}
	return runs, nil
}
