package roster

import (
	"slices"

	"lifeboat/internal/model/event"
)

// A Trace says that a revoked server stamped entries at some void positions, and that no server has been shown their
// bodies. It stands in for the index that a retiring phone had of them, so every later server still lists them.
type Trace struct {
	_         struct{} `cbor:",toarray"`
	Positions event.Spans
	// Events has the ids at the first of those positions, in order. It may be short, since the roster must stay small.
	Events []event.ID
}

// A RecordedTrace is a Trace, and where in the roster it is.
type RecordedTrace struct {
	Trace
	Record event.Position
}

// Traces is every Trace on the roster. It is the roster's own list, to be read and not kept.
func (r *Roster) Traces() []RecordedTrace { return slices.Clip(r.traces) }

// Traced is the positions of all of them.
func (r *Roster) Traced() (positions event.Spans) {
	for _, trace := range r.traces {
		positions = positions.Union(trace.Positions)
	}
	return positions
}
