package order

import (
	"slices"

	"lifeboat/internal/model/event"
)

// Restate is for placements that lead from events' former positions to their present ones, where the entries have no note of
// the former. It adds the present positions to what an event had seen, the newest first, as far as there is room.
func (all Placements) Restate(e *event.Event) {
	if len(all) > 0 {
		e.RestateSeen(event.Seen{All: all.restated(e.Seen.All), Essential: all.restated(e.Seen.Essential)})
	}
}

func (all Placements) restated(seen event.Spans) event.Spans {
	var present []event.Span
	for _, span := range seen {
		for _, p := range all[all.search(span.First()):] {
			from, to := max(span.From, p.Span.From), min(span.To, p.Span.To)
			if p.Span.Term != span.Term || from > to {
				break
			}
			first := p.placeOf(int(from - p.Span.From)).Position
			present = append(present, event.Span{Term: first.Term, From: first.Seq, To: first.Seq + to - from})
		}
	}
	for _, span := range slices.Backward(event.SpansOf(present...)) {
		if len(seen) == event.MaxSeenSpans {
			break
		}
		seen = seen.Union(event.Spans{span})
	}
	return seen
}
