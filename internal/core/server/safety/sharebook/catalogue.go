package sharebook

import (
	"slices"

	"lifeboat/internal/core/server/known/history"
	"lifeboat/internal/core/server/safety/shareplan"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
)

// Catalogue is what can be copied: whole pages, and the loose stretches that are not in one yet.
func (a *Accounts) Catalogue() (pages shareplan.Pages, loose event.Spans) {
	h := a.history
	filling := h.Filling()
	settled := a.settledTest()
	for _, page := range h.Runs.Pages() {
		if page == filling {
			loose = append(loose, h.Ledger.RecordedIn(page)...)
			continue
		}
		for _, it := range neededParts(h.Runs.InPage(page)) {
			pages = append(pages, shareplan.Page{Item: it, EssentialBytes: a.essentialBytes[it.Seal], Settled: settled(it)})
		}
		if a.compactor.IsPending(page) {
			loose = append(loose, h.Loose(page)...)
		}
	}
	return pages, event.SpansOf(loose...)
}

// neededParts is those of one page's items that are whole parts of it, less any that the others cover between them, the
// shortest first. A scrap that was sealed before the parts around it came would seem to be in every phone's shares.
func neededParts(items []runstore.Item) []runstore.Item {
	parts := slices.DeleteFunc(slices.Clone(items), func(it runstore.Item) bool { return !history.IsPage(it) })
	if len(parts) < 2 {
		return parts
	}
	page := parts[0].Span.Page()
	depths := make([]int32, page.Len()) // how many parts have each position
	over := func(it runstore.Item) []int32 { return depths[it.Span.From-page.From:][:it.Span.Len()] }
	add := func(it runstore.Item, n int32) {
		for i := range over(it) {
			over(it)[i] += n
		}
	}
	for _, it := range parts {
		add(it, 1)
	}
	covered := map[runstore.Item]bool{}
	for _, it := range slices.SortedStableFunc(slices.Values(parts), func(a, b runstore.Item) int { return a.Span.Len() - b.Span.Len() }) {
		if slices.Min(over(it)) > 1 {
			covered[it] = true
			add(it, -1)
		}
	}
	return slices.DeleteFunc(parts, func(it runstore.Item) bool { return covered[it] })
}

// settledTest says whether a page may be coded. A dead term's last page grows if a late phone brings more of it, and
// its shares would then be of no use.
func (a *Accounts) settledTest() func(runstore.Item) bool {
	h := a.history
	allHeard := a.Site().Unheard == 0
	old := a.AbsentBefore() / 1000
	var judged event.Span
	var holes event.Spans // of that page, which may have thousands of parts
	return func(it runstore.Item) bool {
		page := it.Span.Page()
		if it.Span == page {
			return true
		}
		if page != judged {
			judged, holes = page, h.Extent.Within(page).Minus(h.Ledger.RecordedIn(page)).Minus(h.Roster.WrittenOff())
		}
		return len(holes) == 0 && (allHeard || it.Time < old || h.Extent.Covers(page))
	}
}
