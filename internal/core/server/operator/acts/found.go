package acts

import (
	"slices"
	"time"

	"lifeboat/internal/core/server/known/history"
	"lifeboat/internal/model/event"
)

const foundEvery = 2 * time.Second

// Found watches for written-off positions that have come back. Their write-off must end, or it would hide their next loss,
// which nobody has chosen to accept. The zero value is ready to use.
type Found struct {
	looked   time.Duration
	returned history.Memo[[]event.Span] // the pages with a write-off whose written-off positions are all back
}

// Take gives those whose write-off should end now. The function that it is given says which of some positions are not yet safe.
//
// It goes by whole pages. Where part of one is still lost, written off or not, the write-off is what marks the rest as taken
// from a remnant or a snapshot. A void position is back once it is salvaged.
func (f *Found) Take(now time.Duration, h *history.History, unsafe func(event.Spans) event.Spans) (found event.Spans) {
	if len(h.Roster.WrittenOff()) == 0 || now-f.looked < foundEvery {
		return nil
	}
	f.looked = now
	writtenOff := h.Roster.WrittenOff()
	awaitedIn := func(page event.Span) event.Spans {
		return writtenOff.Within(page).Minus(h.Roster.Salvaged().Intersect(h.Void))
	}
	lacksAny := func(set event.Spans) bool { return h.Ledger.CountHeld(set) < set.Len() }
	for _, page := range f.returned.Get(h, func() []event.Span {
		return slices.DeleteFunc(writtenOff.Pages(), func(page event.Span) bool { return lacksAny(awaitedIn(page)) })
	}) {
		if !lacksAny(h.Stamped().Within(page)) && len(unsafe(awaitedIn(page))) == 0 {
			found = found.Union(writtenOff.Within(page))
		}
	}
	return found
}
