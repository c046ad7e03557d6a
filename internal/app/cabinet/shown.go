package cabinet

import (
	"slices"

	"lifeboat/internal/event"
)

// Shown is the positions at which every entry of an entity is on its chart, with its body. An entity's entries are
// numbered within each term, so nothing of it lies between two that follow on.
func (c *Cabinet) Shown(entity event.Entity) (shown event.Spans) {
	var last event.Position
	var lastCount uint32
	for _, e := range c.stamps(entity) {
		if e.Position.Seq == 0 || e.Body == nil {
			continue
		}
		if e.Position.Term != last.Term {
			last = event.Position{Term: e.Position.Term}
			lastCount = 0
		}
		stretch := e.Position.Span()
		count := e.Counts[slices.Index(e.Entities, entity)]
		if count == lastCount+1 {
			stretch.From = last.Seq + 1
		}
		shown = shown.Extend(stretch)
		last = e.Position
		lastCount = count
	}
	return shown
}
