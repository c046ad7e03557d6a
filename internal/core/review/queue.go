package review

import (
	"errors"
	"slices"

	"lifeboat/internal/core/clients"
	"lifeboat/internal/core/history"
	"lifeboat/internal/format/held"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store"
)

const maxBytes = 256 << 20

// MaxListed bounds the held events that the roster names as waiting.
const MaxListed = 2048

// A Queue is the events that are kept out of the history, each in a record of the store.
type Queue struct {
	history *history.History
	store   store.Store

	sizes     map[string]int // of each record, by its key
	bytes     int
	listed    listing // as it was when records were last put on the roster
	sightings map[event.ID]sighting
	damaged   []string // the keys of records that could not be read

	voidsNoted int                         // since it was opened
	lacked     map[event.ID][]event.Span   // the void positions of events that have not come
	vacancies  map[event.Position]event.ID // where held entries may go back to

	// cleared has the revoked phones that have no untrusted stamp, each with the revision of its stamps when that was found.
	cleared      map[event.PhoneID]int
	clearedUnder int // how many records the roster had

	doubted     []event.ID  // what revoked tokens wrote
	doubtedHeld event.Spans // the positions that those were found in

	alike map[[2]event.Position]bool            // whether two stamps are of the same bytes
	asked clients.Notes[*clients.Session, bool] // whether a mirror has been asked for its held events

	offered clients.Notes[*clients.Session, offered]
}

// A listing counts what can give the roster more to name: newly held events, and acts, since an acceptance makes room.
type listing struct{ held, acts int }

// OpenQueue lists the held events of a store, and where they had been stamped. It reads none of them.
func OpenQueue(h *history.History, st store.Store) *Queue {
	q := &Queue{history: h, store: st, sizes: held.List(st), lacked: map[event.ID][]event.Span{}, alike: map[[2]event.Position]bool{}}
	q.sightings = map[event.ID]sighting{}
	q.vacancies = map[event.Position]event.ID{}
	for _, id := range q.IDs() {
		h.NoteHeld(id)
	}
	for _, size := range q.sizes {
		q.bytes += size
	}
	void, _ := q.Voids() // a position that cannot be read is listed as missing
	for at, id := range void {
		q.noteStampOf(id, at)
	}
	return q
}

// Full reports whether no more events can be held.
func (q *Queue) Full() bool { return q.bytes >= maxBytes }

// Hold stores an event, unless it is held already or the queue is full.
func (q *Queue) Hold(e *event.Event) {
	key := held.Key(e.ID)
	if _, has := q.sizes[key]; has || q.Full() {
		return
	}
	q.sizes[key] = held.Put(q.store, e)
	q.bytes += q.sizes[key]
	q.history.NoteHeld(e.ID)
	q.history.NoteInHand(q.lacked[e.ID]...)
	delete(q.lacked, e.ID)
}

// HoldWrites is HoldAll for those of a revoked phone's writes that are its own.
func (q *Queue) HoldWrites(phone event.PhoneID, events []event.Event) {
	q.HoldAll(slices.DeleteFunc(slices.Clone(events), func(e event.Event) bool { return e.ID.Phone != phone }))
}

// WantsOf reports, once for each connection, whether a mirror should be asked for the events that it held while it led.
func (q *Queue) WantsOf(mirror *clients.Session) bool {
	asked := q.asked.Of(mirror)
	if *asked || q.listedAndLacked() == 0 {
		return false
	}
	*asked = true
	return true
}

// HoldAll holds those of some events that are well formed, and not in the history. A stamp is not enough, since the body
// may have gone with its server.
func (q *Queue) HoldAll(events []event.Event) {
	for i := range events {
		if e := &events[i]; e.AsWritten().Check() == nil && !q.history.HasEvent(e.ID) {
			q.Hold(e)
		}
	}
}

// Events reads the held events that are not in the history, in each author's order. One that has been accepted stays in
// the store, and is no longer listed.
func (q *Queue) Events() (events []event.Event) {
	for key := range q.sizes {
		e, err := held.Read(q.store, key)
		if errors.Is(err, store.ErrDamaged) || errors.Is(err, store.ErrMissing) {
			q.damaged = append(q.damaged, key)
		}
		if err == nil && !q.history.HasEvent(e.ID) {
			events = append(events, e)
		}
	}
	slices.SortFunc(events, func(a, b event.Event) int { return a.ID.Compare(b.ID) })
	return events
}

// DeleteDamaged deletes the records that Events has found damaged. If there were any, the server must start afresh, so
// that it fetches those events again from whoever has them.
func (q *Queue) DeleteDamaged() (deleted bool) {
	for _, key := range q.damaged {
		q.store.Delete(key)
		deleted = true
	}
	q.damaged = nil
	return deleted
}

// IDs is the held events that are not in the history, in each author's order.
func (q *Queue) IDs() (ids []event.ID) {
	for key := range q.sizes {
		if id, err := held.ID(key); err == nil && !q.history.HasEvent(id) {
			ids = append(ids, id)
		}
	}
	slices.SortFunc(ids, event.ID.Compare)
	return ids
}

// TakeUnlisted is the newly held events that the caller should put on the roster, so that a replacement knows what it lacks.
// If it can name their charts, those that an earlier release listed with none are listed again.
func (q *Queue) TakeUnlisted(keys KeyRing) (fresh []event.ID) {
	onRoster := q.history.Roster.Reviewed()
	now := listing{held: len(q.sizes), acts: q.history.Roster.CountActs()}
	if now == q.listed {
		return nil
	}
	q.listed = now
	room := MaxListed
	for _, accepted := range onRoster {
		if !accepted {
			room--
		}
	}
	for _, id := range q.IDs() {
		switch _, known := onRoster[id]; {
		case !known && room > 0:
			fresh = append(fresh, id)
			room--
		case known && len(keys) > 0 && q.lacksCharts(id):
			fresh = append(fresh, id)
		}
	}
	return fresh
}
