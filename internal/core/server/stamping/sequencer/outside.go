package sequencer

import (
	"slices"

	"lifeboat/internal/model/event"
)

// NoteCallersPosition takes a caller's word that a position has been stamped, perhaps by another server.
func (q *Sequencer) NoteCallersPosition(at event.Position) {
	if at.Term != 0 && at.Span().Valid() { // no event with any other could be read back
		q.vouched = newestTerms(q.vouched.Union(event.Spans{at.Span()}))
	}
}

// Reached is what an outside write has for its Seen, if it is the next to be stamped: how far each of the newest terms is
// known to have come. By that a chart tells which of two such writes was sent later, and whether anybody knows.
//
// It includes the write's own position, so that it is never empty, as it is in the writes of earlier releases.
func (q *Sequencer) Reached() event.Seen {
	next := q.history.Ledger.Next()
	upTo := func(set event.Spans) event.Spans {
		if i := slices.IndexFunc(set, func(s event.Span) bool { return s.Term >= next.Term }); i >= 0 {
			return set[:i]
		}
		return set
	}
	earlier := upTo(q.history.Extent).Union(upTo(q.vouched))
	return event.Seen{Essential: newestTerms(earlier.Union(event.Spans{next.Span()}))}
}

// newestTerms gives, for each of the terms that a write names, all the positions up to the last of a set.
func newestTerms(set event.Spans) event.Spans {
	set = set.FromStart()
	return slices.Clone(set[max(0, len(set)-event.SeenTerms):])
}
