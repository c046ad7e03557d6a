package charts

import (
	"slices"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/reading/report"
	"lifeboat/internal/model/event"
)

// MaxQueued is how many answers may wait for one phone before its next request is ignored.
const MaxQueued = 8

// Requests are the charts whose answers are on their way to each session. The app asks again while it waits, and on a
// slow channel the repeats would crowd out the copies. The zero value is ready to use.
type Requests struct {
	queued clients.Notes[*clients.Session, []request]
}

// A request is for one chart, at a site that stood in some state. In another state the answer would differ.
type request struct {
	entity event.Entity
	state  report.State
}

// HasRoom reports whether a session may ask for another chart. It is told how many messages have yet to go in the lane
// that the answers take.
func (r *Requests) HasRoom(c *clients.Session, undelivered int) bool {
	queued := r.queued.Of(c)
	*queued = (*queued)[max(0, len(*queued)-undelivered):]
	return len(*queued) <= MaxQueued
}

// Add notes a request, and reports whether it needs an answer of its own.
func (r *Requests) Add(c *clients.Session, entity event.Entity, state report.State) bool {
	queued := r.queued.Of(c)
	if slices.Contains(*queued, request{entity, state}) {
		return false
	}
	*queued = append(*queued, request{entity, state})
	return true
}

// Reset forgets a session's requests, at the end of its connection or of the term.
func (r *Requests) Reset(c *clients.Session) { r.queued.Reset(c) }
