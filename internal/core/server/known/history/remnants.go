package history

import (
	"slices"

	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
)

// A page of which only the essentials or some slices came back is held in thousands of stretches. To copy each would take
// a seal, and a line of every report. So its remnants are copied as they are stored, and counted a page at a time.

// MostStretches is the most in which a page's bodies are copied by position.
const MostStretches = 256

// Remnants is the stored runs that have a page's scattered bodies. A page in few stretches has none.
func (h *History) Remnants(page event.Span) []runstore.Item {
	if len(h.Ledger.HeldIn(page)) <= MostStretches {
		return nil
	}
	items := h.Runs.InPage(page)
	whole := runstore.Sum(items).Whole
	return slices.DeleteFunc(slices.Clone(items), func(it runstore.Item) bool { return !it.IsRemnant() || whole.Covers(it.Span) })
}

// InRemnants is the positions at which a phone that keeps some remnants has every body that is held here. It takes in
// the holes between those, and leaves out what came in whole runs.
func (h *History) InRemnants(kept []runstore.Remnant) event.Spans {
	byPage := map[event.Span][]runstore.Remnant{}
	for _, r := range kept {
		if r.Span.Valid() {
			byPage[r.Span.Page()] = append(byPage[r.Span.Page()], r)
		}
	}
	var spans []event.Span
	for page, its := range byPage {
		spans = append(spans, h.inRemnantsOf(page, its)...)
	}
	return event.SpansOf(spans...)
}

func (h *History) inRemnantsOf(page event.Span, kept []runstore.Remnant) (set event.Spans) {
	for _, it := range h.Remnants(page) {
		if !slices.Contains(kept, it.Remnant()) {
			return nil
		}
		set = set.Extend(it.Span)
	}
	items := h.Runs.InPage(page)
	for _, it := range items {
		if it.Parts&(run.Paged|run.Essential|run.Rest|run.Sliced) == run.Paged|run.Rest { // what damage left, which no rebuild asks for
			set = set.Minus(event.Spans{it.Span})
		}
	}
	return set.Minus(runstore.Sum(items).Whole)
}
