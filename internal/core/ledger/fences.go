package ledger

import "lifeboat/internal/model/event"

// noteFence puts an order.Fence on a new entry, if some entry names it, or a later write of its boot, and was stamped before
// it was written.
func (l *Ledger) noteFence(e *event.Entry) {
	// A backlog's writes are named by thousands of entries. The one that looks furthest ahead is later than all of those writes.
	furthest, awaited := l.stamps.FurthestAwaiting(e.ID)
	if !awaited || e.ID.Phone == 0 || !sawUpTo(e, furthest) && !l.laterByClock(e, furthest) {
		return
	}
	for _, at := range l.stamps.Awaiting(e.ID) {
		if sawUpTo(e, at) || l.laterByClock(e, at) {
			e.NoteWrittenAfter(at)
			return
		}
	}
}

// sawUpTo reports whether an entry's author had been sent a position. What an import has stamped again saw another site's.
func sawUpTo(e *event.Entry, at event.Position) bool {
	return len(e.FormerPositions()) == 0 && (e.Seen.All.Has(at) || e.Seen.Essential.Has(at))
}

// laterByClock reports whether an entry was written, by a checked clock, after another was both written and stamped.
func (l *Ledger) laterByClock(e *event.Entry, at event.Position) bool {
	if e.Fields.WrittenWhile(event.ClockUnchecked) {
		return false
	}
	if written, err := l.SumOfTimes(at.Span()); err != nil || e.Time <= written {
		return false
	}
	other, found := l.entryAt(at)
	return found && other.Stamped != 0 && e.Time/1000 >= other.Stamped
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
