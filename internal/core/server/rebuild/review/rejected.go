package review

import (
	"slices"
	"sync"

	"lifeboat/internal/model/event"
)

// To reject a held event is only to stop being asked about it. It stays in the store, in the copies and on any phone
// that has it, and can still be accepted, because the operator may be wrong and it may be the only record of a dose.

// Waiting is the held events that an operator has neither accepted nor rejected.
func (q *Queue) Waiting() []event.ID {
	onItsWay := q.acceptedAndComing()
	return slices.DeleteFunc(q.IDs(), func(id event.ID) bool { return q.history.Roster.Rejected(id) || onItsWay(id) })
}

// acceptedAndComing gives a test for the events that were accepted, while history that may have them is on its way. One whose
// stamp or body died with its server is listed again after that.
func (q *Queue) acceptedAndComing() func(event.ID) bool {
	gathering := sync.OnceValue(func() bool { return q.Gathering != nil && q.Gathering() })
	return func(id event.ID) bool { return q.history.Roster.Accepted(id) && !q.Entering(id) && gathering() }
}
