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
	if q.history.Void.Has(e.Position) && !q.Full() {
		held.PutVoid(q.store, e.Position, e.ID)
	}
}

// Accept has some held events stamped by place, each after those that it may have seen, and naming their new positions too.
func (q *Queue) Accept(events []event.Event, place func(event.Event) event.Position) error {
	void, err := held.Voids(q.store)
	if err != nil {
		return err
	}
	var now moved.Stretches
	was := map[event.ID]event.Position{}
	for _, at := range slices.SortedFunc(maps.Keys(void), event.Position.Compare) {
		if stamps := q.history.Provable(void[at]); len(stamps) > 0 {
			now.Note(at, stamps[0])
		}
		was[void[at]] = cmp.Or(was[void[at]], at)
	}
	// Those that no server stamped come last, by their clocks. History puts one author's in order whatever its clock did.
	last := event.Position{Term: 1<<64 - 1}
	slices.SortStableFunc(events, func(a, b event.Event) int {
		return cmp.Or(cmp.Or(was[a.ID], last).Compare(cmp.Or(was[b.ID], last)), cmp.Compare(a.Time, b.Time))
	})
	for _, e := range events {
		old, stamped := was[e.ID]
		switch {
		case e.ID.Phone != 0:
			e.Seen = event.Seen{All: q.restate(e.Seen.All, now), Essential: q.restate(e.Seen.Essential, now)}
		case stamped && len(e.Seen.All) == 0 && len(e.Seen.Essential) > 0:
			e.Seen.All = event.Spans{old.Span()} // its successors name that, and may be in the history already
		}
		if at := place(e); stamped {
			now.Note(old, at)
		}
	}
	return nil
}

func (q *Queue) restate(seen event.Spans, now moved.Stretches) event.Spans {
	var ranges []moved.Range
	for _, span := range seen.Intersect(q.history.Void) {
		ranges = append(ranges, moved.Range{span.First(), span.Last()})
	}
	return moved.WithRoom(seen, now.Translate(ranges)...)
}
