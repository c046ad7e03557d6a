package review

import (
	"maps"
	"slices"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
)

// A retiring phone may have the index of a void entry whose body is lost. That index is the only sign that the write was
// made, and there is nothing to review or to write off. So the server copies the sign to the roster, and the phone may
// erase its own once enough other phones hold that record.

// TakeUntraced returns what the caller should put on the roster for the phones that are retiring, or nil.
func (s *Salvager) TakeUntraced() *roster.Trace {
	h := s.history
	wanted := h.Void.Minus(h.Roster.Traced())
	found := map[event.Position]event.ID{}
	for _, c := range s.clients.Seated() {
		if !c.Client.Member.Retiring {
			continue
		}
		for _, mark := range s.held.Of(c.Client).Marks {
			for id, at := range s.namesOnly[mark].at {
				// An event with a valid stamp too is an ordinary gap, which the operator can write off.
				if wanted.Has(at) && !s.hasBody(id) && len(h.Provable(id)) == 0 {
					found[at] = id
				}
			}
		}
	}
	if len(found) == 0 {
		return nil
	}
	room := MaxListed
	for _, trace := range h.Roster.Traces() {
		room -= len(trace.Events)
	}
	var trace roster.Trace
	positions := slices.SortedFunc(maps.Keys(found), event.Position.Compare)
	for _, at := range positions[:min(len(positions), MaxListed)] {
		trace.Positions = trace.Positions.Extend(at.Span())
		if len(trace.Events) < room {
			trace.Events = append(trace.Events, found[at])
		}
	}
	return &trace
}

// learnTraces notes which event each traced position had, so that the position is salvaged if that event turns up.
func (s *Salvager) learnTraces() {
	for _, trace := range s.history.Roster.Traces() {
		ids := trace.Events
		for _, span := range trace.Positions {
			for at := span.First(); at.Seq <= span.To && len(ids) > 0; at.Seq++ {
				s.noteUnsalvaged(at, ids[0])
				ids = ids[1:]
			}
		}
	}
}
