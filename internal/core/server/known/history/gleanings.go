package history

import (
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
)

// Gleanings is the entries of a written-off page that only a snapshot had, if they are in more than a few stretches.
// Each stretch has a seal of its own. They are not made into pages, which every phone would be sent. Three phones keep
// each as it is.
func (h *History) Gleanings(page event.Span) event.Spans {
	items := h.Runs.InPage(page)
	if len(items) <= FewSpans {
		return nil
	}
	var gleaned, others []runstore.Item
	for _, it := range items {
		if h.IsGleaned(it) {
			gleaned = append(gleaned, it)
		} else {
			others = append(others, it)
		}
	}
	if set := runstore.Sum(gleaned).Whole.Minus(runstore.Sum(others).Whole); len(set) > FewSpans {
		return set
	}
	return nil
}

// IsGleaned reports whether a stored run may be one of a page's gleanings.
func (h *History) IsGleaned(it runstore.Item) bool {
	small := it.Parts.Has(run.Whole) && !it.Parts.Has(run.Paged) && !it.IsLarge()
	return small && it.Signer != it.Span.Term && h.Roster.OnceWrittenOff().Covers(it.Span)
}
