package history

import (
	"sort"

	"lifeboat/internal/format/run"
	"lifeboat/internal/model/event"
)

// A page leaves its large bodies out, and each is stored apart in a run of its own. Package shareplan reasons about whole
// pages. This file translates between the two, so that a page's copies and shares never count for a body that they lack.

// LessApart is the positions that some whole pages really carry.
func (h *History) LessApart(set event.Spans) event.Spans {
	if apart := h.Runs.Apart(); len(apart) > 0 {
		return set.Minus(apart)
	}
	return set
}

// OverApart turns what a phone has of pages into whole pages, by widening it over the large bodies beside it.
// Large bodies alone are no part of any page.
func (h *History) OverApart(set event.Spans) event.Spans {
	apart := h.Runs.Apart()
	if len(apart) == 0 {
		return set
	}
	var widened event.Spans
	for _, span := range set {
		if apart.Covers(span) {
			continue
		}
		if before, ok := spanAt(apart, event.Position{Term: span.Term, Seq: span.From - 1}); ok {
			span.From = before.From
		}
		if after, ok := spanAt(apart, event.Position{Term: span.Term, Seq: span.To + 1}); ok {
			span.To = after.To
		}
		widened = widened.Extend(span)
	}
	return widened
}

// spanAt is the span of a set that has a position.
func spanAt(set event.Spans, at event.Position) (event.Span, bool) {
	i := sort.Search(len(set), func(i int) bool { return !set[i].Last().Before(at) })
	if i == len(set) || at.Before(set[i].First()) {
		return event.Span{}, false
	}
	return set[i], true
}

// NamedApart is the positions that are known to be of large bodies, with those of which only an index has come.
func (h *History) NamedApart() event.Spans {
	var named []event.Span
	for _, it := range h.Runs.Items() {
		if it.Parts.Has(run.Apart) && !it.Parts.Has(run.Paged) {
			named = append(named, it.Span)
		}
	}
	return h.Runs.Apart().Union(event.SpansOf(named...))
}
