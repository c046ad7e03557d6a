package ledger

import "lifeboat/internal/model/event"

// StampNew is Stamp for a write that was made since some moment by this server's clock, in Unix milliseconds.
func (l *Ledger) StampNew(e event.Event, seconds int64, essential bool, madeSince int64) event.Position {
	return l.stamp(e, seconds, essential, madeSince)
}

// noteFence puts an order.Fence on a new entry, if some entry names it, or a later write of its boot, and was stamped before
// it was written.
func (l *Ledger) noteFence(e *event.Entry, madeSince int64) {
	// A backlog's writes are named by thousands of entries. The one that looks furthest ahead is later than all of those writes.
	furthest, awaited := l.stamps.FurthestAwaiting(e.ID)
	if !awaited || e.ID.Phone == 0 || !sawUpTo(e, furthest) && !l.madeAfter(e, madeSince, furthest) {
		return
	}
	for _, at := range l.stamps.Awaiting(e.ID) {
		if sawUpTo(e, at) || l.madeAfter(e, madeSince, at) {
			e.NoteWrittenAfter(at)
			return
		}
	}
}

// sawUpTo reports whether an entry's author had been sent a position. What an import has stamped again saw another site's.
func sawUpTo(e *event.Entry, at event.Position) bool {
	return len(e.FormerPositions()) == 0 && (e.Seen.All.Has(at) || e.Seen.Essential.Has(at))
}

// madeAfter reports whether an entry was made after another was stamped. Its own time is never enough, since even a checked
// clock may be minutes fast.
func (l *Ledger) madeAfter(e *event.Entry, madeSince int64, at event.Position) bool {
	if madeSince <= 0 {
		return false
	}
	if written, err := l.SumOfTimes(at.Span()); err != nil || e.Time <= written {
		return false
	}
	other, found := l.entryAt(at)
	return found && other.Stamped != 0 && other.Stamped < madeSince/1000
}

// entryAt may have to read the disk.
func (l *Ledger) entryAt(at event.Position) (_ *event.Entry, found bool) {
	read, _ := l.Reader(at.Span())
	entries, err := read()
	if err != nil || len(entries) != 1 {
		return nil, false
	}
	return &entries[0], true
}
