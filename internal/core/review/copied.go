package review

import (
	"slices"

	"lifeboat/internal/format/held"
	"lifeboat/internal/model/event"
)

// Held events are in no run, so no sync takes them to a copy. The host carries them there and back.

// Count grows with each event that is held, and each void position that is noted.
func (q *Queue) Count() int { return len(q.sizes) + q.voidsNoted }

// Read gives one held event.
func (q *Queue) Read(id event.ID) (event.Event, error) { return held.Read(q.store, held.Key(id)) }

// Lacks picks the events that are neither held nor in the history.
func (q *Queue) Lacks(ids []event.ID) []event.ID {
	return slices.DeleteFunc(slices.Clone(ids), func(id event.ID) bool {
		_, has := q.sizes[held.Key(id)]
		return has || q.history.HasEvent(id)
	})
}
