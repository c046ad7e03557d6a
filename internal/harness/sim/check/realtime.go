package check

import (
	"slices"
	"time"

	"lifeboat/internal/model/event"
)

// An Overlap reports whether, at some time, a server could stamp in a lower term with no way to know of a higher one.
type Overlap func(lower, higher event.Term, at time.Duration) bool

// AfterWhatWasSafe checks that no write is stamped below one that was safe before it was sent, unless their terms overlapped.
func (r *Record) AfterWhatWasSafe(overlap Overlap) error {
	for _, earlier := range r.order {
		if earlier.state != event.Safe {
			continue
		}
		safeAt := earlier.firstStamp()
		for _, later := range r.order[earlier.number+1:] {
			if len(later.stamps) == 0 || later.sent <= earlier.safe {
				continue
			}
			if at := later.firstStamp(); at.Before(safeAt) && !overlap(at.Term, safeAt.Term, later.sent) {
				return finding(ErrReordered, "%s was sent after %s was safe, and is put before it", later, earlier)
			}
		}
	}
	return nil
}

func (w *write) firstStamp() event.Position { return slices.MinFunc(w.stamps, event.Position.Compare) }

// HasWhatWasSafe checks that a history has every write that any server called safe before some time.
func (r *Record) HasWhatWasSafe(history []event.Entry, before time.Duration) error {
	present := map[event.ID]bool{}
	for i := range history {
		present[history[i].ID] = true
	}
	for _, w := range r.order {
		if w.state == event.Safe && w.safe < before && !present[w.ID] {
			return finding(ErrLost, "%s is absent, and has been safe since %s", w, w.safe.Round(time.Millisecond))
		}
	}
	return nil
}
