package review

import (
	"maps"
	"slices"

	"lifeboat/internal/format/held"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/silence"
)

// The queue bounds what awaits a decision, so that a thief cannot fill the disk. A write that does not fit stays where it came
// from. It is listed on the roster like one that is held, so the standing counts it and its chart is marked, on any server.

const (
	maxBytes = 256 << 20
	// maxWithPictures leaves the rest to other records, so that no allergy waits behind photos.
	maxWithPictures = maxBytes - 32<<20
)

// room is how full the queue is.
type room struct {
	bytes      int     // of the undecided records; it may be too high, until the next MakeRoom
	counted    listing // as it was when those were last counted
	turnedAway map[event.ID]bool
	wanted     bool // something has been turned away since there was last room
}

// Full reports whether no more events can be held.
func (q *Queue) Full() bool { return q.bytes >= maxBytes && !q.Unbounded }

func (q *Queue) fits(e *event.Event) bool {
	return q.Unbounded || q.bytes < maxWithPictures || q.bytes < maxBytes && !(&event.Entry{Event: *e}).IsPicture()
}

// turnAway notes a write that does not fit. The last that can be listed stands for any more, whatever their charts.
func (q *Queue) turnAway(e *event.Event) {
	if q.wanted = true; q.turnedAway[e.ID] || len(q.turnedAway) >= MaxListed {
		return
	}
	q.turnedAway[e.ID] = true
	q.tallied = nil
	q.sightings[e.ID] = sighting{Charts: slices.Clone(e.Entities)}
	if len(q.turnedAway) == MaxListed {
		q.sightings[e.ID] = sighting{Charts: []event.Entity{silence.AnyChart}}
	}
	q.history.NoteHeld(e.ID)
}

// HeldOf is one phone's writes that are held or have been turned away, and are not in the history.
func (q *Queue) HeldOf(phone event.PhoneID) stretch.Ranges {
	var ids []stretch.Range
	for _, id := range slices.AppendSeq(q.IDs(), maps.Keys(q.turnedAway)) {
		if id.Phone == phone {
			ids = append(ids, stretch.Only(id))
		}
	}
	return stretch.RangesOf(ids...)
}

// givenUp reports whether an event's phone has been written off since the roster listed it. It then counts as lost.
func (q *Queue) givenUp(id event.ID) bool {
	r := q.history.Roster
	_, listed := r.Reviewed()[id]
	author, _ := r.Member(id.Phone)
	return listed && author.WrittenOff && r.HeldCharts(id) == nil
}

// MakeRoom stops counting the records that have been accepted or rejected. It reports whether that has made room
// for writes that were turned away, which must then be asked for again.
func (q *Queue) MakeRoom() bool {
	for id := range q.turnedAway {
		if q.history.HasEvent(id) || q.givenUp(id) {
			delete(q.turnedAway, id)
			q.tallied = nil
		}
	}
	now := listing{held: len(q.unsettled), acts: q.history.Roster.CountActs()}
	if q.bytes < maxWithPictures || now == q.counted {
		return false
	}
	before := q.bytes
	q.bytes, q.counted = 0, now
	for key, size := range q.sizes {
		if id, err := held.ID(key); err != nil || q.unsettled[id] && !q.history.Roster.Rejected(id) {
			q.bytes += size
		}
	}
	fellBelow := func(limit int) bool { return before >= limit && q.bytes < limit }
	if !q.wanted || !fellBelow(maxBytes) && !fellBelow(maxWithPictures) {
		return false
	}
	q.wanted = false
	return true
}
