package history

import (
	"slices"

	"lifeboat/internal/core/server/safety/shareplan"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
)

// FewSpans is the most pieces in which a page's set of positions is handled exactly. A page that has only its essential
// bodies is in thousands, and is handled by its hull or not at all.
const FewSpans = 16

// IsPage reports whether a stored run is a compacted page with all its bodies, and not a small run or a part of one.
// One that is too large to be sent is not, and so is sealed again in parts.
func IsPage(it runstore.Item) bool { return it.Parts.Has(run.Whole|run.Paged) && !it.IsOversize() }

// Loose is the stretches of a page that are held, and not as a page. Where the page is full of holes it leaves out
// those that came only in slices or as essential bodies, which would make thousands of runs out of one.
func (h *History) Loose(page event.Span) event.Spans {
	held := h.Ledger.RecordedIn(page)
	items := h.Runs.InPage(page)
	whole := runstore.Sum(items).Whole.Minus(h.Gleanings(page))
	final := slices.DeleteFunc(slices.Clone(items), func(it runstore.Item) bool { return !IsPage(it) && !it.IsLarge() })
	paged := runstore.Sum(final).Whole.Union(h.Ledger.Page(page).Bare)
	return slices.DeleteFunc(slices.Clone(held), func(stretch event.Span) bool {
		return paged.Covers(stretch) && !inFragments(items, stretch) || len(held) > FewSpans && !whole.Overlaps(stretch)
	})
}

// inFragments reports whether a stretch was sealed while it lacked a large body, and that left a part too small to be
// coded. Sealing leaves no such gap between two parts, unless that is as long as one part may leave out.
func inFragments(items []runstore.Item, stretch event.Span) bool {
	var last runstore.Item
	for _, it := range items {
		if !IsPage(it) || !stretch.Covers(it.Span) || it.Span.To <= last.Span.To {
			continue
		}
		gap := int(it.Span.From) - int(last.Span.To) - 1
		if last.Key != "" && gap > 0 && gap < run.MaxApart && min(it.Size, last.Size) < shareplan.LeastCoded {
			return true
		}
		last = it
	}
	return false
}

// Scattered is the pages that are held in more than so many stretches.
func (h *History) Scattered(stretches int) (pages event.Spans) {
	for piece := range h.Extent.ByPage() {
		page := piece.Page()
		if len(h.Ledger.RecordedIn(page)) > stretches && !pages.Covers(page) {
			pages = pages.Extend(page)
		}
	}
	return pages
}

// LatestPage is the page that is being filled, or else the last that is known to exist. It is zero if there is neither.
func (h *History) LatestPage() event.Span {
	if filling := h.Filling(); filling.Valid() || len(h.Extent) == 0 {
		return filling
	}
	return h.Extent[len(h.Extent)-1].Last().Page()
}

// StampedAt is the time of a page's last stored entry, in Unix seconds, if it has one and is not of the open term.
func (h *History) StampedAt(page event.Span) (seconds int64, ok bool) {
	items := h.Runs.InPage(page)
	if len(items) == 0 || page.Term == h.Term() {
		return 0, false
	}
	return items[len(items)-1].Time, true
}

// MaxPageBytes bounds the bodies and names of one page, which is worked on whole in memory. Pages have fixed bounds within
// a term, so the way to end one early is to open the next term.
const MaxPageBytes = 24 << 20
