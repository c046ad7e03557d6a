// Package moved follows events that are stamped afresh, as by an import or an acceptance, so that what their authors had
// seen can be said in the new positions.
package moved

import (
	"slices"

	"lifeboat/internal/model/event"
)

// A Range is its first and its last position, which may be of different terms.
type Range = [2]event.Position

// Stretches are where events have been put, in the order in which that was noted.
type Stretches []Stretch

// A Stretch is ascending old positions that were given consecutive new ones.
type Stretch struct {
	old   []event.Position
	first event.Position
}

// Note records that the event at an old position now has a new one.
func (all *Stretches) Note(old, now event.Position) {
	if n := len(*all); n > 0 {
		s := &(*all)[n-1]
		if s.old[len(s.old)-1].Before(old) && now == (event.Position{Term: s.first.Term, Seq: s.first.Seq + uint32(len(s.old))}) {
			s.old = append(s.old, old)
			return
		}
	}
	*all = append(*all, Stretch{[]event.Position{old}, now})
}

// Translate turns ranges of old positions into new spans, the newest first. It stops once they are more than an event may have.
func (all Stretches) Translate(ranges []Range) (now event.Spans) {
	for _, s := range slices.Backward(all) {
		if len(ranges) == 0 || len(now) > event.MaxSeenSpans {
			break
		}
		now = now.Union(s.Translate(ranges))
	}
	return now
}

// Translate gives the new positions of those of the stretch's events that were in some ranges.
func (s Stretch) Translate(ranges []Range) (now event.Spans) {
	for _, r := range ranges {
		from, _ := slices.BinarySearchFunc(s.old, r[0], event.Position.Compare)
		to, found := slices.BinarySearchFunc(s.old, r[1], event.Position.Compare)
		if found {
			to++
		}
		if from < to {
			now = now.Union(event.Spans{{Term: s.first.Term, From: s.first.Seq + uint32(from), To: s.first.Seq + uint32(to-1)}})
		}
	}
	return now
}

// WithRoom adds spans to what an event has seen, the last first, as far as it has room for them.
func WithRoom(seen event.Spans, more ...event.Span) event.Spans {
	for _, span := range slices.Backward(more) {
		if with := seen.Union(event.Spans{span}); len(with) <= event.MaxSeenSpans {
			seen = with
		}
	}
	return seen
}
