package review

import (
	"cmp"
	"maps"
	"slices"

	"lifeboat/internal/format/held"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/moved"
)

// An event that a revoked server stamped gets a new position when it is accepted. Later ones name its old position in what
// they had seen, and would no longer replace it.

// noteVoid stores where a revoked server had stamped an event.
func (q *Queue) noteVoid(e *event.Entry) {
	if q.history.Void.Has(e.Position) {
		q.NoteVoid(e.Position, e.ID)
	}
}

// NoteVoid is for a void position that comes with a held event from elsewhere: a copy, a spare, or another site's export.
func (q *Queue) NoteVoid(at event.Position, id event.ID) {
	if !q.Full() && !held.HasVoid(q.store, at, id) {
		held.PutVoid(q.store, at, id)
		q.voidsNoted++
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

// InOrder is Events, each after those that it may have seen. So any first part of them can be accepted before the rest.
func (q *Queue) InOrder() ([]event.Event, error) {
	void, err := q.Voids()
	events := q.Events()
	sortAsStamped(events, firstVoids(void))
	return events, err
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

// Accept has some held events stamped by place, each after those that it may have seen, and naming their new positions too.
func (q *Queue) Accept(events []event.Event, place func(event.Event) event.Position) error {
	void, err := q.Voids()
	if err != nil {
		return err
	}
	var now moved.Stretches
	foreign := map[event.Term]bool{} // the terms of another site, whose held events were imported
	for _, at := range slices.SortedFunc(maps.Keys(void), event.Position.Compare) {
		if stamps := q.history.Provable(void[at]); len(stamps) > 0 {
			now.Note(at, stamps[0])
		}
		foreign[at.Term] = !q.history.Opened(at.Term)
	}
	was := firstVoids(void)
	sortAsStamped(events, was)
	for _, e := range events {
		old, stamped := was[e.ID]
		switch {
		case e.ID.Phone != 0 || foreign[old.Term]:
			e.Seen = event.Seen{All: restate(e.Seen.All, now, foreign), Essential: restate(e.Seen.Essential, now, foreign)}
			if e.ID.Phone == 0 && len(e.Seen.Essential) == 0 {
				e.Seen.Essential = q.history.FollowingNone()
			}
		case stamped && len(e.Seen.All) == 0:
			e.Seen.All = event.Spans{old.Span()} // its successors name that, and may be in the history already
			if len(e.Seen.Essential) == 0 {      // as up to 0.5.0. It would be taken to follow all that is listed before it.
				e.Seen.Essential = e.Seen.All.FromStart()
			}
		}
		if at := place(e); stamped {
			now.Note(old, at)
		}
	}
	return nil
}

// restate adds the new positions of what was seen, and leaves out those that mean nothing in this site.
func restate(seen event.Spans, now moved.Stretches, foreign map[event.Term]bool) (kept event.Spans) {
	var ranges []moved.Range
	for _, span := range seen {
		ranges = append(ranges, moved.Range{span.First(), span.Last()})
		if !foreign[span.Term] {
			kept = append(kept, span)
		}
	}
	return moved.WithRoom(kept, now.Translate(ranges)...)
}
