package review

import (
	"slices"

	"lifeboat/internal/core/server/known/ledger"
	"lifeboat/internal/format/held"
	"lifeboat/internal/model/event"
)

// A tally sorts the events that are or were under review by what has become of them. Every read and every turn asks about
// them, and they may be hundreds of thousands. So a newly held event is added to the tally, and the rest are counted again
// only when the roster grows, or one of them reaches the history.
type tally struct {
	roster int           // its length
	watch  *ledger.Watch // on each event here, or flagged, that is not in the history

	outside   []event.ID // held, and not in the history
	rejected  int        // how many of those are
	waiting   waiting    // and how many are not
	accepted  []event.ID // those of the waiting ones that an operator has accepted
	unwrapped int        // the waiting ones that are in no wrapper
	entered   []event.ID // held and in the history, and not yet compared with it

	examined   int        // how many of the outside ones TakeUnlisted has looked at
	unaccepted int        // how many events the roster names and does not accept
	lacked     []event.ID // named by the roster, and neither held nor in the history
	leftBehind int        // those of them that are neither rejected nor turned away here

	withEntry map[event.ID]bool // the events that have a stored entry

	// These are worked out when they are first wanted.
	marks     *marks
	intruders *intruders
	line      *line
	mayReturn map[held.Stamp]bool
	mended    int // how many wrappers were holes when mendWrappers last looked
}

// waiting counts held events by their authors.
type waiting struct{ fromRetired, fromRevoked, others int }

func (w waiting) total() int { return w.fromRetired + w.fromRevoked + w.others }

// tally is good until the queue, the roster or the ledger next changes.
func (q *Queue) tally() *tally {
	if t := q.tallied; t == nil || t.roster != q.history.Roster.Length() || t.watch.Changed() {
		q.tallied = q.recount()
	}
	return q.tallied
}

func (q *Queue) recount() *tally {
	h := q.history
	t := &tally{roster: h.Roster.Length(), watch: h.Ledger.NewWatch()}
	for id := range q.unsettled {
		q.count(t, id)
	}
	slices.SortFunc(t.entered, event.ID.Compare)
	watchIfAbsent := func(id event.ID) (absent bool) {
		if absent = !h.HasEvent(id); absent {
			t.watch.Add(id)
		}
		return absent
	}
	for id, accepted := range h.Roster.Reviewed() {
		if !accepted {
			t.unaccepted++
		}
		if watchIfAbsent(id) && !q.Has(id) {
			t.lacked = append(t.lacked, id)
			if !q.turnedAway[id] && !h.Roster.Rejected(id) {
				t.leftBehind++
			}
		}
	}
	for id := range h.Roster.Flagged() {
		watchIfAbsent(id)
	}
	t.withEntry = map[event.ID]bool{}
	for stamp := range q.entries {
		watchIfAbsent(stamp.ID)
		t.withEntry[stamp.ID] = true
	}
	return t
}

// count adds a held event to a tally.
func (q *Queue) count(t *tally, id event.ID) {
	r := q.history.Roster
	if q.history.HasEvent(id) {
		t.entered = append(t.entered, id)
		return
	}
	t.watch.Add(id)
	t.outside = append(t.outside, id)
	if r.Rejected(id) {
		t.rejected++
		return
	}
	*q.classOf(&t.waiting, id)++
	if r.Accepted(id) {
		t.accepted = append(t.accepted, id)
	}
	if !q.wrapping.withBody[id] {
		t.unwrapped++
	}
}

// classOf is the count that a held event belongs in.
func (q *Queue) classOf(w *waiting, id event.ID) *int {
	switch author, _ := q.history.Roster.Member(id.Phone); {
	case author.Retired:
		return &w.fromRetired
	case author.Revoked:
		return &w.fromRevoked
	}
	return &w.others
}

// countNew is for an event that has just been stored.
func (q *Queue) countNew(id event.ID) {
	if _, listed := q.history.Roster.Reviewed()[id]; listed || q.tallied != nil && q.tallied.withEntry[id] {
		q.tallied = nil // it has been counted as lacked, or changes what is to be wrapped
	} else if q.tallied != nil {
		q.count(q.tallied, id)
	}
}

// CountWaiting is the length of Waiting.
func (q *Queue) CountWaiting() int { return q.countWaiting().total() }

func (q *Queue) countWaiting() waiting {
	t := q.tally()
	counts, accepted := t.waiting, t.accepted
	if len(accepted) == 0 || q.Gathering == nil || !q.Gathering() {
		return counts
	}
	for _, id := range accepted {
		if !q.Entering(id) { // see acceptedAndComing
			*q.classOf(&counts, id)--
		}
	}
	return counts
}

// CountRejected is how many held events an operator has rejected.
func (q *Queue) CountRejected() int { return q.tally().rejected }

// CountUnwrapped is how many of Unwrapped have not been rejected.
func (q *Queue) CountUnwrapped() int { return q.tally().unwrapped }
