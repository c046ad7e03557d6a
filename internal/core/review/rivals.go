package review

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"lifeboat/internal/format/held"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
)

// Two devices that were copied in the middle of one boot, as a virtual machine can be, give the same ids to different writes.
// The history has room for one. The other may be just as real a dose, so it waits for review under an id of its own.

// ErrFull is returned when no more events can be held for review.
var ErrFull = errors.New("no more events can be held for review")

// Has reports whether an event is in the queue's store.
func (q *Queue) Has(id event.ID) bool {
	_, has := q.sizes[held.Key(id)]
	return has
}

// HoldIfRival holds an event if the server has a different one under its id, and reports whether it has.
func (q *Queue) HoldIfRival(e event.Event) (differs bool, err error) {
	first, found, err := q.eventWith(e.ID)
	if !found || err != nil || sameContent(&first, &e) {
		return false, err
	}
	e.ID = RivalID(&e)
	if q.history.HasEvent(e.ID) {
		return true, nil
	}
	if q.Hold(&e); !q.Has(e.ID) {
		return true, ErrFull
	}
	return true, nil
}

// sameContent leaves out what an import may have dropped or restated.
func sameContent(a, b *event.Event) bool {
	return a.Time == b.Time && a.Kind == b.Kind && slices.Equal(a.Entities, b.Entities) && bytes.Equal(a.Body, b.Body)
}

// RivalID is a rival's new id. Its boot comes from its digest, so every server gives it the same. It is the first of that
// boot, or the earlier ones would seem to be missing.
func RivalID(e *event.Event) event.ID {
	digest := stretch.Digest(e)
	return event.ID{Phone: e.ID.Phone, Boot: binary.BigEndian.Uint64(digest[:]) >> (64 - event.BootBits), Counter: 1}
}

// eventWith reads the event with an id from the history, or else from the queue.
func (q *Queue) eventWith(id event.ID) (e event.Event, found bool, err error) {
	stamps := q.history.Ledger.Stamps(id)
	if i := slices.IndexFunc(stamps, q.history.Ledger.Holds); i >= 0 {
		e, err = q.eventAt(stamps[i])
		return e, true, err
	}
	if !q.Has(id) {
		return e, false, nil
	}
	e, err = held.Read(q.store, held.Key(id))
	return e, true, err
}
