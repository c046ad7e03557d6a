package check

import (
	"slices"

	"lifeboat/internal/model/event"
)

// passesForLost reports whether a write is within promise 3's limit for clones: another disk of its phone made a write
// before it, which has an earlier stamp than the given one and yet a later time.
func (r *Record) passesForLost(w *write, at event.Position) bool {
	return w.author != nil && slices.ContainsFunc(r.order[:w.number], func(twins *write) bool {
		stampedFirst := slices.ContainsFunc(twins.stamps, func(p event.Position) bool { return p.Before(at) })
		return twins.ID.Phone == w.ID.Phone && twins.author != w.author && twins.Time > w.Time && stampedFirst
	})
}
