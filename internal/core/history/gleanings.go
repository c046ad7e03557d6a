package history

import (
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
)

// Gleanings is the entries of a written-off page that only a snapshot had, if they are in more than a few stretches.
// Each stretch has a seal of its own, and no index joins them. They are neither made into pages nor copied to phones,
// whose reports could not list tens of thousands.
func (h *History) Gleanings(page event.Span) event.Spans {
	items := h.Runs.InPage(page)
	if len(items) <= FewSpans {
		return nil
	}
	writtenOff := h.Roster.WrittenOff().Within(page)
	var gleaned, others []runstore.Item
	for _, it := range items {
		if it.Parts.Has(run.Whole) && !it.Parts.Has(run.Paged) && it.Signer != page.Term && writtenOff.Covers(it.Span) {
			gleaned = append(gleaned, it)
		} else {
			others = append(others, it)
		}
	}
	if set := runstore.Sum(gleaned).Whole.Minus(runstore.Sum(others).Index); len(set) > FewSpans {
		return set
	}
	return nil
}
