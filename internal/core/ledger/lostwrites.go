package ledger

import (
	"slices"
	"time"

	"lifeboat/internal/core/order"
	"lifeboat/internal/model/event"
)

// A phone that is restored or damaged goes on without the writes that it lost, and holders may then bring those back. No link
// leads from the new writes to them. Only the phone's clock is left, so a server asks that once, and notes the answer on the entry.

// clocksDiffer is how far apart two sound phones may have the site's time.
const clocksDiffer = 2 * time.Second

// StampCarried is Stamp for a write that a holder has brought.
func (l *Ledger) StampCarried(e event.Event, seconds int64, essential bool) event.Position {
	return l.stamp(e, seconds, essential, l.placeOfLost(&e, seconds), 0)
}

// placeOfLost is zero unless the event's phone has lost it, and has written since.
func (l *Ledger) placeOfLost(e *event.Event, seconds int64) (lost event.Lost) {
	later := l.stamps.BranchesBeside(e)
	// If it had seen another branch, the two may be on clones that are both in use, each with its own clock.
	sideBySide := slices.ContainsFunc(later, func(b order.Branch) bool { return !e.Seen.Last().Before(b.At) })
	later = slices.DeleteFunc(later, func(b order.Branch) bool {
		atLatest := *e
		if sideBySide && b.Continues {
			atLatest.Time += clocksDiffer.Milliseconds()
		}
		return !l.wasWrittenBefore(&atLatest, b.At) || l.setBackSince(b.At, seconds)
	})
	if len(later) == 0 {
		return lost
	}
	lost.At = slices.MinFunc(later, func(a, b order.Branch) int { return a.At.Compare(b.At) }).At
	next := slices.MinFunc(later, func(a, b order.Branch) int { return l.Order().Compare(a.At, b.At) })
	lost.Before = next.First
	if l.followsLost(e.ID, next.First) {
		return lost
	}

	// Holders bring lost boots in any order, so the first note of each also places those that have come already.
	var after, through *event.Entry
	for _, end := range l.stamps.EndsBeyond(e) {
		other, found := l.entryAt(end.At)
		switch {
		case !found || !l.wasWrittenBefore(&other.Event, next.At):
		case end.Follows && (through == nil || through.Time < other.Time):
			through, lost.Through = other, other.ID
		case !end.Follows && other.Time < e.Time && (after == nil || after.Time < other.Time) && l.Order().Compare(end.At, next.At) < 0:
			after, lost.After = other, other.ID
		}
	}
	return lost
}

// setBackSince reports whether the site's time, which is now so many seconds, has gone back since a position was stamped.
// A clone's new write would then pass for an old one. A rescue stamps with no time.
func (l *Ledger) setBackSince(at event.Position, seconds int64) bool {
	if written, _ := l.SumOfTimes(at.Span()); seconds == 0 || written/1000 <= seconds {
		return false
	}
	then, found := l.entryAt(at)
	return found && then.Stamped > seconds
}

// followsLost reports whether the entry that was stamped last is the one before an event in its boot, and has the same successor.
func (l *Ledger) followsLost(id, successor event.ID) bool {
	if l.open.last.Seq == 0 {
		return false
	}
	id.Counter--
	last, found := l.entryAt(l.open.last)
	return found && last.ID == id && last.Lost().Before == successor
}

// wasWrittenBefore goes by the clock of the phone that wrote both an event and the entry at a position.
func (l *Ledger) wasWrittenBefore(e *event.Event, at event.Position) bool {
	if e.Fields.WrittenWhile(event.ClockSetBack) || !e.Seen.Last().Before(at) {
		return false
	}
	written, err := l.SumOfTimes(at.Span())
	return err == nil && e.Time < written
}
