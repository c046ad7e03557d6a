package review

import (
	"slices"

	"lifeboat/internal/model/event"
)

// To reject a held event is only to stop being asked about it. It stays in the store, in the copies and on any phone
// that has it, and can still be accepted, because the operator may be wrong and it may be the only record of a dose.

// Waiting is the held events that an operator has neither accepted nor rejected.
func (q *Queue) Waiting() []event.ID { return slices.DeleteFunc(q.IDs(), q.history.Roster.Rejected) }

// Rejected is the held events that an operator has rejected.
func (q *Queue) Rejected() []event.ID {
	return slices.DeleteFunc(q.IDs(), func(id event.ID) bool { return !q.history.Roster.Rejected(id) })
}
