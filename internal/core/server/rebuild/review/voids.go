package review

import (
	"cmp"
	"maps"
	"slices"

	"lifeboat/internal/core/server/known/order"
	"lifeboat/internal/format/held"
	"lifeboat/internal/model/event"
)

// An accepted event gets a new position only if it cannot have its own: another has taken that, or its term's opening is lost,
// or an earlier release kept only the position and not the entry. Later events name its old position in what they had seen, so
// it is given a note of that, and is listed there.

// NoteVoid is for a void position that comes with a held event from elsewhere: a copy, a spare, or another site's export.
func (q *Queue) NoteVoid(at event.Position, id event.ID) {
	if !q.Full() && !held.HasVoid(q.store, at, id) {
		held.PutVoid(q.store, at, id)
		if first, met := q.firstVoid[id]; q.firstVoid != nil && (!met || at.Before(first)) {
			q.firstVoid[id] = at
		}
	}
	q.noteStampOf(id, at)
}

// noteStampOf has a void position stop counting as missing, once its event is here.
func (q *Queue) noteStampOf(id event.ID, at event.Position) {
	if _, isHeld := q.sizes[held.Key(id)]; isHeld || q.history.HasEvent(id) {
		q.history.NoteInHand(at.Span())
	} else if !q.Full() && !slices.Contains(q.lacked[id], at.Span()) {
		q.lacked[id] = append(q.lacked[id], at.Span())
	}
}

// loadFirstVoids reads them only once, since each is a record of the store.
func (q *Queue) loadFirstVoids() error {
	if q.firstVoid != nil {
		return nil
	}
	void, err := q.Voids()
	if err == nil {
		q.firstVoid = firstVoids(void)
	}
	return err
}

// Voids gives the event at each void position that is known.
func (q *Queue) Voids() (map[event.Position]event.ID, error) { return held.Voids(q.store) }

func firstVoids(void map[event.Position]event.ID) map[event.ID]event.Position {
	was := map[event.ID]event.Position{}
	for at, id := range void {
		if first, met := was[id]; !met || at.Before(first) {
			was[id] = at
		}
	}
	return was
}

func sortAsStamped(events []event.Event, was map[event.ID]event.Position) {
	slices.SortStableFunc(events, func(a, b event.Event) int { return compareAsStamped(was[a.ID], was[b.ID], a.Time, b.Time) })
}

// compareAsStamped is given two events' void positions and times. It puts those that no server stamped last, by their clocks.
// History puts one author's in order whatever its clock did.
func compareAsStamped(a, b event.Position, timeOfA, timeOfB int64) int {
	last := event.Position{Term: 1<<64 - 1}
	return cmp.Or(cmp.Or(a, last).Compare(cmp.Or(b, last)), cmp.Compare(timeOfA, timeOfB))
}

// Accept has some held events stamped, each after those that it may have seen, and with a note of its void positions.
// Each keeps the bytes that its author wrote.
func (q *Queue) Accept(events []event.Event, stamp func(event.Event) event.Position) error {
	void, err := q.Voids()
	if err != nil {
		return err
	}
	h := q.history
	positions := map[event.ID][]event.Position{}
	var unnoted order.Placements // where events are that their phones sent again, and that so have no such note
	for _, at := range slices.SortedFunc(maps.Keys(void), event.Position.Compare) {
		positions[void[at]] = append(positions[void[at]], at)
		if stamps := h.Provable(void[at]); len(stamps) > 0 && !h.Ledger.Returned().Has(at) && !h.Roster.Admitted().Has(at) {
			unnoted = unnoted.With(at, event.PlaceAt(stamps[0]))
		}
	}
	sortAsStamped(events, firstVoids(void))
	for _, e := range events {
		former := positions[e.ID]
		e.NoteFormerPositions(former...)
		if len(former) > 0 && e.ID.Phone == 0 && len(e.Seen.Essential) == 0 {
			// An outside write of 0.5.0 names nothing, and would be taken to follow all that is listed before it.
			e.RestateSeen(event.Seen{All: e.Seen.All, Essential: event.Spans{former[0].Span()}.FromStart()})
		}
		seen := e.Seen
		unnoted.Restate(&e)
		sawResent := !slices.Equal(seen.All, e.Seen.All) || !slices.Equal(seen.Essential, e.Seen.Essential)
		if len(former) > 0 && h.Opened(former[0].Term) && !sawResent { // or it would come before what it had seen
			e.NotePlace((&event.Entry{Event: e, Position: former[0]}).Listed())
		}
		stamp(e)
	}
	return nil
}
