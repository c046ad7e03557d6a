package review

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"lifeboat/internal/core/server/stamping/arrival"
	"lifeboat/internal/format/held"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store"
)

// This file gathers the facts by which package arrival judges a write, and holds what must be held.

// ErrFull is returned when no more events can be held for review.
var ErrFull = errors.New("no more events can be held for review")

// A Source is how a write came, and what its way in has found out.
type Source struct {
	// Phone brought it. It is zero for a line of an export, and for the entry of an excluded run.
	Phone     event.PhoneID
	Malformed bool
	Doubted   bool // for a reason that the roster does not show
	Refuted   bool // as in arrival.Facts
	// Thorough has a write compared with the stored one even if they seem alike by Ledger.Resembles. That may read a page from the disk,
	// which is too slow for the thousands that are sent again after a failover.
	Thorough bool
}

// An Admission is what became of a write.
type Admission struct {
	Verdict arrival.Verdict
	ID      event.ID // the one that it goes by, which is new if it is a rival
}

// Judge gives the verdict on a write, and changes nothing. It fails if the disk does.
func (q *Queue) Judge(e *event.Event, from Source) (arrival.Verdict, error) {
	if from.Malformed {
		return arrival.Decide(arrival.Facts{Malformed: true}), nil
	}
	r := q.history.Roster
	inHistory, errHistory := q.inHistory(e, from.Thorough)
	inReview, errReview := q.inReview(e)
	return arrival.Decide(arrival.Facts{
		Malformed: inHistory == arrival.Other && from.Phone == 0 && q.isForged(e.ID),
		History:   inHistory, Review: inReview, Refuted: from.Refuted,
		Doubted:   from.Doubted || from.Phone != 0 && r.Doubts(e.ID, from.Phone),
		Rejected:  r.Rejected(e.ID) || r.FormerKeptOut().Rejected.Has(e.ID) && !r.Accepted(e.ID),
		Forbidden: from.Phone != 0 && r.RoleForbids(e.ID),
		BearsOut:  from.Phone != 0 && from.Phone != e.ID.Phone && q.canReturn(e),
	}), errors.Join(errHistory, errReview)
}

// Admit judges a write, and holds it if that is the verdict. The caller acts on any other.
// A bare picture is not held: the caller must get it whole, and have that admitted.
func (q *Queue) Admit(e *event.Event, from Source) (Admission, error) {
	verdict, err := q.Judge(e, from)
	admitted := Admission{Verdict: verdict, ID: e.ID}
	if err == nil && verdict == arrival.Return {
		q.noteReturning(e.ID)
	}
	if err != nil || !verdict.ForReview() || e.Bare() {
		return admitted, err
	}
	if verdict == arrival.Rival {
		admitted.ID = RivalID(e)
		e = new(*e)
		e.ID = admitted.ID
		if q.history.HasEvent(e.ID) {
			return admitted, nil
		}
	}
	if q.put(e); !q.Has(e.ID) {
		return admitted, ErrFull
	}
	return admitted, nil
}

// Hold is Admit for a write that is known to need an operator. It gives the id that the write goes by.
func (q *Queue) Hold(e *event.Event) (event.ID, error) {
	admitted, err := q.Admit(e, Source{Malformed: e.AsWritten().Check() != nil, Doubted: true, Thorough: true})
	return admitted.ID, err
}

func (q *Queue) inHistory(e *event.Event, thorough bool) (arrival.Content, error) {
	l := q.history.Ledger
	stamps := l.Stamps(e.ID)
	if len(stamps) == 0 {
		return arrival.Nothing, nil
	}
	at := stamps[max(0, slices.IndexFunc(stamps, l.Holds))]
	if same, err := q.isAt(e, at, thorough); err != nil || !same {
		return arrival.Other, err
	}
	switch provable := q.history.Provable(e.ID); {
	case len(provable) == 0: // no phone could check its stamp, so it needs another
		return arrival.Nothing, nil
	case slices.ContainsFunc(provable, l.Holds):
		return arrival.Same, nil
	}
	return arrival.Hole, nil
}

// isForged reports whether an id is in a page where a sound server has shown that something else was sealed in its place.
func (q *Queue) isForged(id event.ID) bool {
	return slices.ContainsFunc(q.history.Ledger.Stamps(id), func(at event.Position) bool { return q.history.Roster.Forged(at.Page()) })
}

// isAt compares a write with as much as the history has of the entry at a position.
func (q *Queue) isAt(e *event.Event, at event.Position, thorough bool) (bool, error) {
	if _, inMemory := q.history.Ledger.Reader(at.Span()); !inMemory && !thorough {
		if same, err := q.history.Ledger.Resembles(e, at); err != nil || same {
			return true, err
		}
	}
	stored, err := q.eventAt(at)
	return sameContent(&stored, e), err
}

// inReview counts a damaged record as nothing, since it is about to be deleted.
func (q *Queue) inReview(e *event.Event) (arrival.Content, error) {
	if !q.Has(e.ID) {
		return arrival.Nothing, nil
	}
	switch stored, err := held.Read(q.store, held.Key(e.ID)); {
	case errors.Is(err, store.ErrUnreadable):
		return arrival.Nothing, err
	case err != nil:
		q.damaged.note(held.Key(e.ID))
		return arrival.Nothing, nil
	case sameContent(&stored, e):
		return arrival.Same, nil
	}
	return arrival.Other, nil
}

// sameContent leaves out what an import may have dropped or restated, and a body that is missing. An outside write is
// timed by whichever server took it.
func sameContent(a, b *event.Event) bool {
	return (a.Time == b.Time || a.ID.Phone == 0) && a.Kind == b.Kind && slices.Equal(a.Entities, b.Entities) &&
		(!a.Detached() || !b.Detached() || a.Blob() == b.Blob()) &&
		(a.Body == nil || b.Body == nil || bytes.Equal(a.Body, b.Body))
}

// RivalID is the id of a write whose own has gone to another. Its boot comes from its digest, so every server gives it
// the same. It is the first of that boot, or the earlier ones would seem to be missing.
func RivalID(e *event.Event) event.ID {
	digest := stretch.Digest(e.AsWritten())
	return event.ID{Phone: e.ID.Phone, Boot: binary.BigEndian.Uint64(digest[:]) >> (64 - event.BootBits), Counter: 1}
}

// Rejudge looks again at the held events whose ids have come into the history. One that differs from what came is a rival,
// and would otherwise pass for accepted. It reads at most so many.
func (q *Queue) Rejudge(most int) {
	t := q.tally()
	due := t.entered[:min(len(t.entered), most)]
	t.entered = t.entered[len(due):]
	for _, id := range due {
		e, err := held.Read(q.store, held.Key(id))
		if err == nil {
			_, err = q.Hold(&e)
		}
		if errors.Is(err, store.ErrUnreadable) || errors.Is(err, ErrFull) {
			t.entered = append(t.entered, id)
		} else {
			delete(q.unsettled, id)
		}
	}
}
