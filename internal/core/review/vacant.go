package review

import (
	"bytes"
	"errors"
	"maps"
	"slices"

	"lifeboat/internal/format/held"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store"
)

// A run can be excluded for its seal alone, if its server sealed it again in a term that the revocation does not list. Its
// positions are then valid, and may be missing. Each entry goes back to its own once its event is accepted, or that position
// would be missing for good.

// vacant reports whether a position is in the history, and nothing is known of what is there.
func (q *Queue) vacant(at event.Position) bool {
	h := q.history
	valid := h.Extent.Has(at) && !h.Void.Has(at) && h.Opened(at.Term) && at.Term <= h.Term()
	return valid && !h.Ledger.Known().Has(at) && !h.Roster.Forged(at.Page())
}

// HoldEntries holds those of some entries that are well formed, each with its stamp.
func (q *Queue) HoldEntries(entries []event.Entry) {
	for i := range entries {
		if e := &entries[i]; e.AsWritten().Check() == nil {
			q.noteVoid(e)
			q.holdEntry(e)
		}
	}
}

// holdEntry is Hold, and also keeps the stamp if its position is vacant.
func (q *Queue) holdEntry(e *event.Entry) {
	if q.vacant(e.Position) && !q.Full() {
		held.PutEntry(q.store, e)
		q.NoteVoid(e.Position, e.ID)
	}
	q.Hold(&e.Event)
}

// AtOwnPositions sorts some events that are being accepted into the entries that fill vacant positions, in order, and the others.
func (q *Queue) AtOwnPositions(events []event.Event) (entries []event.Entry, others []event.Event, err error) {
	void, err := q.Voids()
	if err != nil {
		return nil, nil, err
	}
	accepted := map[event.ID]*event.Event{}
	for i := range events {
		accepted[events[i].ID] = &events[i]
	}
	placed := map[event.ID]bool{}
	for _, at := range slices.SortedFunc(maps.Keys(void), event.Position.Compare) {
		if accepted[void[at]] == nil || !q.vacant(at) {
			continue
		}
		switch e, err := held.ReadEntry(q.store, at); {
		case errors.Is(err, store.ErrUnreadable):
			return nil, nil, err
		case err == nil && sameWrite(&e.Event, accepted[void[at]]):
			entries = append(entries, e)
			placed[e.ID] = true
		}
	}
	return entries, slices.DeleteFunc(slices.Clone(events), func(e event.Event) bool { return placed[e.ID] }), nil
}

func sameWrite(a, b *event.Event) bool {
	return bytes.Equal(a.AsWritten().Append(nil), b.AsWritten().Append(nil))
}

// borneOut is the vacant positions of some entries whose very events are in the history at others. They need no review. Their phones
// have sent them again, or they were accepted by a server that had only the events.
func (q *Queue) borneOut(offered []event.Entry) event.Spans {
	elsewhere := map[event.Position]*event.Entry{}
	var stamps, same []event.Span
	for _, e := range event.Pointers(offered) {
		if e.Body == nil || !q.vacant(e.Position) {
			continue
		}
		for _, at := range q.history.Ledger.Stamps(e.ID) {
			elsewhere[at] = e
			stamps = append(stamps, at.Span())
		}
	}
	for _, page := range event.SpansOf(stamps...).Pages() {
		read, _ := q.history.Ledger.Reader(page)
		entries, _ := read() // the positions then stay listed as missing
		for i := range entries {
			if e := elsewhere[entries[i].Position]; e != nil && entries[i].Body != nil && sameWrite(&e.Event, &entries[i].Event) {
				same = append(same, e.Position.Span())
			}
		}
	}
	return event.SpansOf(same...)
}

// TakeBorneOut gives, in order, the held entries that have been borne out since they were held. The caller must seal each in its place.
func (q *Queue) TakeBorneOut() (entries []event.Entry) {
	var due []event.Position
	for at, id := range q.vacancies {
		if q.vacant(at) && q.history.HasEvent(id) {
			due = append(due, at)
		}
	}
	slices.SortFunc(due, event.Position.Compare)
	for _, at := range due {
		e, err := held.ReadEntry(q.store, at)
		if err == nil {
			entries = append(entries, e)
		}
		if !errors.Is(err, store.ErrUnreadable) {
			delete(q.vacancies, at)
		}
	}
	same := q.borneOut(entries)
	return slices.DeleteFunc(entries, func(e event.Entry) bool { return !same.Has(e.Position) })
}
