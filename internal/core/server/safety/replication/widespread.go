package replication

import (
	"slices"
	"time"

	"lifeboat/internal/core/relay/spread"
	"lifeboat/internal/model/event"
)

const (
	widespreadEvery = 2 * time.Second
	// A phone that has been silent for longer than this is not waited for.
	awaitedFor = 10 * time.Minute
)

// widespread is the last result of Widespread, and when it is next worked out.
type widespread struct {
	to    event.Position
	dueAt time.Duration
}

// Widespread is the position up to which syncs have put the open term on enough phones, in every ward, to outlive a raid.
// Authors remember their later writes, and spread those themselves if the server goes. It is zero while there is none.
func (r *Replicator) Widespread() event.Position {
	w := &r.widespread
	if r.now() < w.dueAt {
		return w.to
	}
	w.dueAt = r.now() + widespreadEvery
	term := r.history.Term()
	var reaches []uint32
	inWard := map[string]uint32{}
	for _, h := range r.clients.All {
		if h.Keeps() && h.Contact > r.clock.Present()-awaitedFor.Milliseconds() {
			reach, ward := syncedTo(h.Holdings.Index.OfTerm(term)), wardOf(h)
			reaches, inWard[ward] = append(reaches, reach), max(inWard[ward], reach)
		}
	}
	if len(reaches) == 0 {
		return w.to
	}
	slices.Sort(reaches)
	to := reaches[max(0, len(reaches)-spread.Copies)]
	for _, reach := range inWard {
		to = min(to, reach)
	}
	if to > 0 {
		w.to = event.Position{Term: term, Seq: to}
	}
	return w.to
}

// syncedTo is how far a phone has one term's entries, as a sync leaves them: from the start of their page. A keeper's scraps do not count.
func syncedTo(held event.Spans) uint32 {
	for _, span := range slices.Backward(held) {
		if span.From <= span.Last().Span().Page().From {
			return span.To
		}
	}
	return 0
}
