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
		q.forgetLine()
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

// Voids gives the event at each void position that is known.
func (q *Queue) Voids() (map[event.Position]event.ID, error) { return held.Voids(q.store) }

// InOrder is the Events that are left to decide, each after those that it may have seen. So any first part of them can be
// accepted before the rest.
func (q *Queue) InOrder() ([]event.Event, error) {
	void, err := q.Voids()
	if err != nil {
		return nil, err
	}
	onItsWay := q.acceptedAndComing()
	events := slices.DeleteFunc(q.WithoutEntering(q.Events()), func(e event.Event) bool { return onItsWay(e.ID) })
	for stamp := range q.entries {
		void[stamp.At] = stamp.ID
	}
	sortAsStamped(events, firstVoids(void))
	return events, nil
}

func firstVoids(void map[event.Position]event.ID) map[event.ID]event.Position {
	was := map[event.ID]event.Position{}
	for at, id := range void {
		if first, met := was[id]; !met || at.Before(first) {
			was[id] = at
		}
	}
	return was
}

// sortAsStamped puts those that no server stamped last, by their clocks. History puts one author's in order whatever its clock did.
func sortAsStamped(events []event.Event, was map[event.ID]event.Position) {
	last := event.Position{Term: 1<<64 - 1}
	slices.SortStableFunc(events, func(a, b event.Event) int {
		return cmp.Or(cmp.Or(was[a.ID], last).Compare(cmp.Or(was[b.ID], last)), cmp.Compare(a.Time, b.Time))
	})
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
