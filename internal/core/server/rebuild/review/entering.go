package review

import (
	"slices"

	"lifeboat/internal/model/event"
)

// An event that is sealed in its place reaches the ledger only when a job has decoded its page. Until then it is "entering":
// no chart has it, so it still counts as held, but there is nothing left for an operator to decide.

// NoteSealed is told of each event that this server seals in its place.
func (q *Queue) NoteSealed(id event.ID, at event.Position) {
	if q.Has(id) {
		q.sealed[id] = at
	}
}

// Entering reports whether a held event has been sealed, and is still to be decoded.
func (q *Queue) Entering(id event.ID) bool {
	at, sealed := q.sealed[id]
	return sealed && q.history.Ledger.Absorbing(at.Page()) && !q.history.HasEvent(id)
}

// WithoutEntering leaves those out of some events, in place.
func (q *Queue) WithoutEntering(events []event.Event) []event.Event {
	return slices.DeleteFunc(events, func(e event.Event) bool { return q.Entering(e.ID) })
}
