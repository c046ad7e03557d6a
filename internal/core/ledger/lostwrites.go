package ledger

import (
	"slices"

	"lifeboat/internal/core/order"
	"lifeboat/internal/model/event"
)

// A phone that is restored or damaged goes on without the writes that it lost, and holders may then bring those back. No link
// leads from the new writes to them. Only the phone's clock is left, so a server asks that once, and notes the answer on the entry.

// StampCarried is Stamp for a write that a holder has brought.
func (l *Ledger) StampCarried(e event.Event, seconds int64, essential bool) event.Position {
	return l.stamp(e, seconds, essential, l.successorOfLost(&e))
}

// successorOfLost gives the first write that an event's phone made after losing that event. It is zero if there is none.
func (l *Ledger) successorOfLost(e *event.Event) order.Branch {
	branches := l.stamps.BranchesBeside(e)
	slices.SortFunc(branches, func(a, b order.Branch) int { return a.At.Compare(b.At) })
	for _, b := range branches {
		if e.Fields.WrittenWhile(event.ClockSetBack) || !e.Seen.Last().Before(b.At) {
			continue
		}
		if written, err := l.SumOfTimes(b.At.Span()); err == nil && e.Time < written {
			return b
		}
	}
	return order.Branch{}
}
