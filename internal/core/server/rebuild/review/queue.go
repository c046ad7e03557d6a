package review

import (
	"maps"
	"slices"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/known/history"
	"lifeboat/internal/format/held"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store"
)

// MaxListed bounds the held events that the roster names as waiting.
const MaxListed = 2048

// A Queue is the events that are kept out of the history, each in a record of the store.
type Queue struct {
	// Unbounded lifts the limit on its size, for a rescue, which has only memory to fill.
	Unbounded bool
	// Gathering reports whether more of the history is on its way. A wait for phones does not count. It may be nil.
	Gathering func() bool

	history *history.History
	store   store.Store

	sizes     map[string]int // of each record, by its key
	listed    listing        // as it was when records were last put on the roster
	sightings map[event.ID]sighting
	unsettled map[event.ID]bool // those that have not been compared with what the history has under their ids
	damaged   damage

	lacked    map[event.ID][]event.Span   // the void positions of events that have not come
	firstVoid map[event.ID]event.Position // the earliest void position of each event; nil until they have been read

	entries    map[held.Stamp]int // the size of each stored entry
	entryBytes int
	plausible  map[event.ID]event.Position // those of them that need only their authors' word, as far as they have been examined
	returning  map[event.ID]bool           // and those that have it, from a copy
	sealed     map[event.ID]event.Position // see NoteSealed

	tallied *tally // nil if it must be counted again

	suspicions      map[event.PhoneID]suspicion // of each phone that has lost its right to write
	suspicionsUnder int                         // how many records the roster had

	doubted     []event.ID  // what revoked tokens wrote
	doubtedHeld event.Spans // the positions that those were found in

	alike map[[2]event.Position]bool            // whether two stamps are of the same bytes
	asked clients.Notes[*clients.Session, bool] // whether a mirror has been asked for its held events

	mirrors clients.Notes[*clients.Session, mirrored]

	room
	wrapping wrapping
	compared event.Spans // the second stamps that FindTwins has looked at
}

// A listing counts what can give the roster more to name: newly held events, and acts, since an acceptance makes room.
type listing struct{ held, turnedAway, acts int }

// OpenQueue lists the held events of a store, and where they had been stamped. It reads none of them.
func OpenQueue(h *history.History, st store.Store) *Queue {
	q := &Queue{history: h, store: st, sizes: held.List(st), lacked: map[event.ID][]event.Span{}, alike: map[[2]event.Position]bool{}}
	q.sightings, q.turnedAway = map[event.ID]sighting{}, map[event.ID]bool{}
	q.wrapping = wrapping{
		due: map[held.Stamp]bool{}, done: map[held.Stamp]wrapped{}, imported: map[event.ID]bool{}, strays: map[event.ID]event.Event{},
		pictures: map[event.ID]bool{}, withBody: map[event.ID]bool{},
	}
	q.plausible, q.returning = map[event.ID]event.Position{}, map[event.ID]bool{}
	q.sealed = map[event.ID]event.Position{}
	q.entries = held.Entries(st)
	for stamp, size := range q.entries {
		q.wrapping.noteDue(stamp)
		q.entryBytes += size
	}
	q.unsettled = map[event.ID]bool{}
	for key := range q.sizes {
		if id, err := held.ID(key); err == nil {
			q.unsettled[id] = true
			q.wrapping.noteDue(held.Stamp{ID: id})
		}
	}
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

// Has reports whether an event is in the queue's store.
func (q *Queue) Has(id event.ID) bool {
	_, has := q.sizes[held.Key(id)]
	return has
}

// Count is how many events are in the queue's store, decided or not. It never falls.
func (q *Queue) Count() int { return len(q.sizes) }

// Read gives one of them.
func (q *Queue) Read(id event.ID) (event.Event, error) { return held.Read(q.store, held.Key(id)) }

// put stores an event, unless one is stored under its id or the queue is full.
func (q *Queue) put(e *event.Event) {
	key := held.Key(e.ID)
	if q.Has(e.ID) {
		return
	}
	if !q.fits(e) {
		q.turnAway(e)
		return
	}
	if q.turnedAway[e.ID] {
		delete(q.turnedAway, e.ID)
		delete(q.sightings, e.ID)
		q.tallied = nil
	}
	q.sizes[key] = held.Put(q.store, e)
	q.bytes += q.sizes[key]
	q.unsettled[e.ID] = true
	q.countNew(e.ID)
	q.noteNewlyDue(held.Stamp{ID: e.ID})
	q.history.NoteHeld(e.ID)
	q.history.NoteInHand(q.lacked[e.ID]...)
	delete(q.lacked, e.ID)
}

// WantsOf reports, once for each connection, whether a mirror should be asked for the events that it held while it led.
func (q *Queue) WantsOf(mirror *clients.Session) bool {
	asked := q.asked.Of(mirror)
	if *asked || len(q.tally().lacked) == 0 {
		return false
	}
	*asked = true
	return true
}

// HoldAll is Hold for events that stay where they came from, so that one which does not fit is not lost.
func (q *Queue) HoldAll(events []event.Event) {
	for i := range events {
		_, _ = q.Hold(&events[i])
	}
}

// Events reads the held events that are not in the history, in each author's order. One that has been accepted stays in
// the store, and is no longer listed.
// It is for a caller who has memory for them all; see Agenda.
func (q *Queue) Events() []event.Event { return q.EventsAmong(q.IDs()) }

// EventsAmong is those of the Events that have some ids. It reads no others.
func (q *Queue) EventsAmong(ids []event.ID) (events []event.Event) {
	for _, id := range slices.Compact(slices.SortedFunc(slices.Values(ids), event.ID.Compare)) {
		if !q.Has(id) || q.history.HasEvent(id) {
			continue
		}
		if e, _, err := q.damaged.read(q.store, held.Key(id)); err == nil {
			events = append(events, e)
		}
	}
	return events
}

// DeleteDamaged deletes the records that a reader has found damaged. If there were any, the server must start afresh, so
// that it fetches those events again from whoever has them.
func (q *Queue) DeleteDamaged() (deleted bool) {
	for _, key := range q.damaged.take() {
		q.store.Delete(key)
		deleted = true
	}
	return deleted
}

// IDs is the held events that are not in the history, in each author's order.
func (q *Queue) IDs() []event.ID {
	return slices.SortedFunc(slices.Values(q.tally().outside), event.ID.Compare)
}

// TakeUnlisted is the newly held events that the caller should put on the roster, so that a replacement knows what it lacks.
// If it can name their charts, those that an earlier release listed with none are listed again.
func (q *Queue) TakeUnlisted(keys KeyRing) (fresh []event.ID) {
	onRoster := q.history.Roster.Reviewed()
	now := listing{held: len(q.sizes), turnedAway: len(q.turnedAway), acts: q.history.Roster.CountActs()}
	if now == q.listed {
		return nil
	}
	q.listed = now
	t := q.tally()
	room := MaxListed - t.unaccepted
	unexamined := slices.SortedFunc(slices.Values(t.outside[t.examined:]), event.ID.Compare)
	t.examined = len(t.outside)
	for _, id := range unexamined {
		switch _, known := onRoster[id]; {
		case !known && room > 0:
			fresh = append(fresh, id)
			room--
		case known && len(keys) > 0 && q.lacksCharts(id):
			fresh = append(fresh, id)
		}
	}
	room += MaxListed // these have an allowance of their own, since nothing else says that they exist
	for _, id := range slices.SortedFunc(maps.Keys(q.turnedAway), event.ID.Compare) {
		if _, known := onRoster[id]; !known && room > 0 {
			fresh = append(fresh, id)
			room--
		}
	}
	return fresh
}

// Lacks picks the events that are neither held nor in the history.
func (q *Queue) Lacks(ids []event.ID) []event.ID {
	return slices.DeleteFunc(slices.Clone(ids), func(id event.ID) bool { return q.Has(id) || q.history.HasEvent(id) })
}
