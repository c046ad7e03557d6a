package review

import (
	"bytes"
	"errors"
	"iter"
	"maps"
	"slices"

	"lifeboat/internal/format/held"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store"
)

// A sealed entry keeps its position for good. So the queue stores each excluded entry whole, and an acceptance seals it where it
// was. Its position is either void, and is then admitted on the roster, or valid and missing: a run can be excluded for its
// seal alone.
//
// Some excluded entries need no review, since the same writes have come with their authors' word. Such an entry is "borne out".
// It too goes to its position, and its event may then have two stamps. But a thief could move a true record by stamping it
// early. So a void one waits until an operator has accepted an entry that follows it, unless its stamp is plausible.

// A plausible stamp is within this many seconds of its author's clock.
const plausibleSeconds = 10 * 60

// isPlausible reports whether a stamp says no more than its author did: it follows all that the author had seen, agrees with
// the author's clock, and has no notes. A thief gains nothing by such a stamp that a second leader would not.
func isPlausible(e *event.Entry) bool {
	apart := e.Stamped - e.Time/1000
	return e.ID.Phone != 0 && e.Body != nil && e.Seen.Last().Before(e.Position) && max(apart, -apart) <= plausibleSeconds &&
		e.Fields == e.AsWritten().Fields
}

// canReturn reports whether a plausible entry of the very same write is stored, and its position is free.
func (q *Queue) canReturn(e *event.Event) bool {
	at, plausible := q.plausible[e.ID]
	if !plausible || !q.isFree(at) || at.Term > q.history.Term() {
		return false
	}
	stored, err := held.ReadEntry(q.store, held.Stamp{At: at, ID: e.ID})
	return err == nil && sameWrite(&stored.Event, e)
}

// isFree reports whether this server could seal an entry at a position, and nothing is there.
func (q *Queue) isFree(at event.Position) bool {
	h := q.history
	return (h.Void.Has(at) || h.Extent.Has(at)) && h.Opened(at.Term) && !h.Ledger.Known().Has(at) && !h.Roster.Forged(at.Page())
}

// HoldEntries holds those of some entries that are well formed, each with its stamp.
func (q *Queue) HoldEntries(entries []event.Entry) {
	for i := range entries {
		if e := &entries[i]; e.AsWritten().Check() == nil {
			q.holdEntry(e)
		}
	}
}

// holdEntry is Hold, and also keeps the stamp. An entry with no body has only that. It gives the id that the event goes by.
func (q *Queue) holdEntry(e *event.Entry) event.ID {
	kept := *e
	if e.Body != nil && e.IsWrapper() {
		q.holdStray(e)
	} else if e.Body != nil {
		kept.ID, _ = q.Hold(&e.Event) // what it came in is kept until it is in the history
	}
	if q.history.Void.Has(e.Position) {
		q.NoteVoid(e.Position, kept.ID)
	}
	if kept.ID == e.ID && isPlausible(e) {
		q.plausible[e.ID] = e.Position
	}
	stamp := held.Stamp{At: e.Position, ID: kept.ID}
	if q.history.Ledger.Known().Has(e.Position) || q.entryBytes >= maxBytes || len(kept.Append(nil)) < q.entries[stamp] {
		return kept.ID
	}
	size := held.PutEntry(q.store, &kept)
	q.entryBytes += size - q.entries[stamp]
	q.entries[stamp] = size
	q.tallied = nil
	if !e.IsWrapper() {
		q.wrapping.noteDue(stamp)
	}
	return kept.ID
}

// AtOwnPositions sorts some events that are being accepted into those whose positions are free, and the others. It gives the
// entries of the first, and those that are borne out before them, in order.
func (q *Queue) AtOwnPositions(events []event.Event) (entries []event.Entry, others []event.Event, err error) {
	accepted := map[event.ID]*event.Event{}
	for i := range events {
		accepted[events[i].ID] = &events[i]
	}
	own := q.freeStamps(maps.Keys(q.entries), func(s held.Stamp) bool { return accepted[s.ID] != nil })
	entries, err = q.entriesOf(own, func(id event.ID) (*event.Event, error) {
		return accepted[id], nil
	})
	if err != nil || len(entries) == 0 {
		return nil, events, err
	}
	borneOut, err := q.borneOutBefore(entries[len(entries)-1].Position)
	placed := map[event.ID]bool{}
	for i := range entries {
		placed[entries[i].ID] = true
	}
	return oneAtEach(append(entries, borneOut...)), slices.DeleteFunc(slices.Clone(events), func(e event.Event) bool { return placed[e.ID] }), err
}

// BorneOut gives, in order, the entries that need no review and no longer wait for one. The caller must seal each in its place.
func (q *Queue) BorneOut() []event.Entry {
	entries, _ := q.borneOutBefore(event.Position{}) // those that cannot be read are tried again
	return entries
}

// goingBack is the events whose borne out entries the ledger has yet to have. A later stamp of one does not stand in for that entry.
func (q *Queue) goingBack() map[event.ID]bool {
	ids := map[event.ID]bool{}
	for _, stamp := range q.freeStamps(q.mayReturn(), q.isBorneOut(event.Position{})) {
		ids[stamp.ID] = true
	}
	return ids
}

// mayReturn yields the stored entries whose writes have come some other way, and whose positions the ledger lacks.
func (q *Queue) mayReturn() iter.Seq[held.Stamp] {
	t, h := q.tally(), q.history
	if t.mayReturn == nil {
		t.mayReturn = map[held.Stamp]bool{}
		for s := range q.entries {
			if q.returning[s.ID] || h.HasEvent(s.ID) {
				t.mayReturn[s] = true
			}
		}
	}
	maps.DeleteFunc(t.mayReturn, func(s held.Stamp, _ bool) bool { return h.Ledger.Known().Has(s.At) })
	return maps.Keys(t.mayReturn)
}

// noteReturning is for an event whose plausible entry has its author's word.
func (q *Queue) noteReturning(id event.ID) {
	if q.returning[id] = true; q.tallied != nil {
		q.tallied.mayReturn = nil
	}
}

// isBorneOut is told of the last position that is about to be admitted, if there is one.
func (q *Queue) isBorneOut(last event.Position) func(held.Stamp) bool {
	h := q.history
	if admitted := h.Roster.Admitted(); len(admitted) > 0 && last.Before(admitted[len(admitted)-1].Last()) {
		last = admitted[len(admitted)-1].Last()
	}
	return func(s held.Stamp) bool {
		plausible := q.plausible[s.ID] == s.At
		return h.HasEvent(s.ID) && (plausible || s.At.Before(last) || !h.Void.Has(s.At)) || plausible && q.returning[s.ID]
	}
}

func (q *Queue) borneOutBefore(last event.Position) ([]event.Entry, error) {
	h := q.history
	return q.entriesOf(q.freeStamps(q.mayReturn(), q.isBorneOut(last)), func(id event.ID) (*event.Event, error) {
		if !h.HasEvent(id) {
			e, err := held.Read(q.store, held.Key(id))
			return &e, err
		}
		e, err := q.eventInHistory(id)
		return &e, err
	})
}

// entriesOf reads those of some stored entries that are of the very writes which their ids stand for.
// It forgets those that can never be of use.
func (q *Queue) entriesOf(stamps []held.Stamp, writeOf func(event.ID) (*event.Event, error)) (entries []event.Entry, _ error) {
	h := q.history
	if len(stamps) == 0 {
		return nil, nil
	}
	slices.SortFunc(stamps, held.Stamp.Compare)
	sealed := h.Runs.Holdings().Index // the ledger may not have decoded these yet
	for _, stamp := range slices.DeleteFunc(stamps, func(s held.Stamp) bool { return sealed.Has(s.At) }) {
		e, errEntry := held.ReadEntry(q.store, stamp)
		write, err := writeOf(stamp.ID)
		if err != nil || errors.Is(errEntry, store.ErrUnreadable) {
			return nil, errors.Join(err, errEntry)
		}
		if e.Body == nil {
			e.Body = write.Body
		}
		if errEntry == nil && sameWrite(&e.Event, write) {
			entries = append(entries, e)
		} else {
			delete(q.entries, stamp)
			q.tallied = nil
		}
	}
	return oneAtEach(entries), nil
}

// freeStamps is those of some stored entries that pass a test, and whose positions are free.
func (q *Queue) freeStamps(among iter.Seq[held.Stamp], test func(held.Stamp) bool) (stamps []held.Stamp) {
	for stamp := range among {
		if stamp.At.Term <= q.history.Term() && q.isFree(stamp.At) && test(stamp) {
			stamps = append(stamps, stamp)
		}
	}
	return stamps
}

// oneAtEach puts entries in order, and keeps the first that was given for each position.
func oneAtEach(entries []event.Entry) []event.Entry {
	slices.SortStableFunc(entries, func(a, b event.Entry) int { return a.Position.Compare(b.Position) })
	return slices.CompactFunc(entries, func(a, b event.Entry) bool { return a.Position == b.Position })
}

// sameWrite is stricter than sameContent, since edges and what was seen decide which record is current. Each server gives an
// outside write its own time and Seen.
func sameWrite(a, b *event.Event) bool {
	if a.ID.Phone == 0 {
		return sameContent(a, b) && slices.Equal(slices.Collect(a.Fields.Edges()), slices.Collect(b.Fields.Edges()))
	}
	return bytes.Equal(a.AsWritten().Append(nil), b.AsWritten().Append(nil))
}

// EntriesIn gives the stored entries of a page whose positions are free, in order.
func (q *Queue) EntriesIn(page event.Span) (entries []event.Entry, _ error) {
	for stamp := range q.entries {
		if !page.Covers(stamp.At.Span()) || !q.isFree(stamp.At) {
			continue
		}
		if e, err := held.ReadEntry(q.store, stamp); err == nil {
			entries = append(entries, e)
		} else if errors.Is(err, store.ErrUnreadable) {
			return nil, err
		}
	}
	return oneAtEach(entries), nil
}

// Positions is those of the stored entries.
func (q *Queue) Positions() event.Spans {
	var spans []event.Span
	for stamp := range q.entries {
		spans = append(spans, stamp.At.Span())
	}
	return event.SpansOf(spans...)
}
