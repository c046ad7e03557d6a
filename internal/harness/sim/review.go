package sim

import (
	"slices"

	"lifeboat/internal/model/event"
)

// reviewHasTheRest checks that revoking a server loses nothing: whatever it keeps out of the history is held for review.
func (l *leader) reviewHasTheRest(history []event.Entry) error {
	w := l.world
	if len(w.stolen) == 0 {
		return nil
	}
	claim := w.everything(l.core.Roster())
	claim.Void = w.unprovable()
	history = slices.Clone(history)
	for _, e := range l.core.ForReview() {
		history = append(history, event.Entry{Event: e})
	}
	// A revoked phone is not told of revocations, so it offers only what it holds at void positions.
	claim.Revoked = nil
	// A server that says that the phones are full wraps nothing, so a void wrapper is not stamped again. Its record is still owed.
	room := l.committed().Exposure().Room
	claim.Unwrapped = room.Capacity > 0 && room.History >= room.Capacity
	return w.record.Includes(history, claim)
}

// revokeTooSoon has a replacement revoke the old server while the phones with its last safe writes are away.
func (a *author) revokeTooSoon() {
	last := a.phones - 1
	a.say("phone_changes_side %d side=1\nwrite 0 n=%d\nwait 3s\nsync all\nwait 2s", last, pick(a, 1, 5, 20))
	a.say("server_dies A disk=destroyed\nserver_changes_side B side=1\nserver_starts B disk=blank")
	a.say("wait %s\noperator_revokes_server A", pick(a, "5s", "10s", "22s", "62s"))
	a.say("partition_heals\nwait %s", a.while())
	if a.IntN(2) == 0 {
		a.say("operator_accepts_review")
	}
}
