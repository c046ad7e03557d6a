package review

import (
	"maps"
	"slices"

	"lifeboat/internal/model/event"
)

// A void position is salvaged once its event is safe in the history, at another position. That goes on the roster, since
// phones keep their shares of void pages, and a later server may meet too few of those to see what is in them.

// Voided is the positions that clients, this server or the roster have a sign of, that a revocation keeps out of the history,
// and that are not salvaged.
func (s *Salvager) Voided() event.Spans {
	if len(s.history.Void) == 0 {
		return nil
	}
	own := slices.Collect(maps.Values(s.left))
	for _, it := range s.history.Runs.Withheld() {
		own = append(own, it.Span)
	}
	set := event.SpansOf(own...).Union(s.history.Roster.Traced()).Intersect(s.history.Void)
	for _, h := range s.clients.All {
		if h.Mirror != nil && h.Member.Revoked {
			continue // this is the revoked server's own report, from when it was a spare, and it can be asked nothing more
		}
		has := h.Holdings.Index.Union(s.Reported(h)).Union(h.Shares.Spans())
		set = set.Union(has.Intersect(s.history.Void))
	}
	return set.Minus(s.history.Roster.Salvaged())
}

// noteUnsalvaged notes which event a position has, if the position is void and not yet salvaged.
func (s *Salvager) noteUnsalvaged(at event.Position, id event.ID) {
	if s.history.Void.Has(at) && !s.history.Roster.Salvaged().Has(at) {
		s.unsalvaged[at] = id
	}
}

// TakeSalvaged is the positions that have become salvaged, for the caller to put on the roster. The function that it is
// given says which of some positions are not yet safe.
func (s *Salvager) TakeSalvaged(unsafe func(event.Spans) event.Spans) event.Spans {
	s.learnTraces()
	goingBack := s.queue.goingBack()
	movedTo := map[event.Position]event.Span{}
	for at, id := range s.unsalvaged {
		if !s.history.Void.Has(at) { // it has been admitted
			delete(s.unsalvaged, at)
		} else if stamps := s.history.Provable(id); len(stamps) > 0 && !goingBack[id] {
			movedTo[at] = stamps[0].Span()
		}
	}
	if len(movedTo) == 0 {
		return nil
	}
	waiting := unsafe(event.SpansOf(slices.Collect(maps.Values(movedTo))...))
	var salvaged []event.Span
	for at, to := range movedTo {
		if !waiting.Overlaps(to) {
			salvaged = append(salvaged, at.Span())
			delete(s.unsalvaged, at)
		}
	}
	return event.SpansOf(salvaged...)
}
