package phone

import (
	"slices"

	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
)

// No phone can post a record from the API, or one whose author has been switched off. But one that holds it can say that it exists.

// outsideEntries is how many of the newest entries are searched for those. It is over half a minute's at a busy site.
const outsideEntries = 2048

// Outside gives the API's records among the last that the phone holds, and any that Settled does not speak for.
func (m meshed) Outside(except event.Spans) (outside []event.Entry, searched event.Spans) {
	items := slices.Clone(m.p.runStore.Items())
	slices.SortStableFunc(items, func(a, b runstore.Item) int { return b.Span.Last().Compare(a.Span.Last()) })
	room := outsideEntries
	for _, it := range items {
		if it.Span.Len() > room {
			continue
		}
		room -= it.Span.Len()
		if except.Covers(it.Span) {
			continue
		}
		entries, _ := m.p.Read(it) // what cannot be read here is left to the other phones that hold it
		for _, e := range entries {
			if except.Has(e.Position) {
				continue
			}
			searched = searched.Union(event.Spans{e.Position.Span()})
			if e.ID.Phone == 0 || m.Settled().Before(e.Position) {
				outside = append(outside, e)
			}
		}
	}
	return outside, searched
}
