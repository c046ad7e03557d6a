package review

import (
	"slices"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
)

// KeptOut is what an export must say that this site, or one that it imported, keeps out of the history. It is given any
// writes that await review, and that neither the queue nor the roster names.
func (q *Queue) KeptOut(more ...event.ID) roster.KeptOut {
	r := q.history.Roster
	ids := slices.Concat(more, q.IDs(), r.EverReviewed())
	for _, trace := range r.Traces() {
		if len(trace.Positions.Minus(r.WrittenOff())) > 0 {
			ids = append(ids, trace.Events...)
		}
	}
	var waiting, rejected []stretch.Range
	for _, id := range slices.DeleteFunc(ids, q.history.HasEvent) {
		if r.Rejected(id) {
			rejected = append(rejected, stretch.Only(id))
		} else {
			waiting = append(waiting, stretch.Only(id))
		}
	}
	former := r.FormerKeptOut()
	former.Held = nil // those are among the former gaps
	former.Notices = r.ContinuedNotices()
	own := r.KeptOutByRevocations(q.history.Extent)
	own.Held, own.Rejected = stretch.RangesOf(waiting...), stretch.RangesOf(rejected...)
	return former.Union(own)
}

// Doubts reports whether a write that a file offers awaits review here or at a former site, whatever the file says of it.
// It is told whether the file has a stamp for it.
func (q *Queue) Doubts(id event.ID, stamped bool) bool {
	r := q.history.Roster
	if r.Accepted(id) || len(q.history.Provable(id)) > 0 {
		return false
	}
	_, listed := r.Reviewed()[id]
	return listed || q.Has(id) || !stamped && r.FormerKeptOut().Held.Has(id)
}
