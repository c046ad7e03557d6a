package phone

import (
	"slices"

	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
)

// No phone can post a record from the API. But one that holds it can say that it exists.

// outsideEntries is how many of the newest entries are searched for those. It is over half a minute's at a busy site.
const outsideEntries = 2048

// Outside gives the API's records among the last that the phone holds of the last server's.
func (m meshed) Outside() (outside []event.Entry) {
	items := slices.DeleteFunc(slices.Clone(m.p.runStore.Items()), func(it runstore.Item) bool { return it.Span.Term != m.p.roster.Highest() })
	slices.SortStableFunc(items, func(a, b runstore.Item) int { return b.Span.Last().Compare(a.Span.Last()) })
	room := outsideEntries
	for _, it := range items {
		if room -= it.Span.Len(); room < 0 {
			break
		}
		entries, _ := m.p.Read(it) // what cannot be read here is left to the other phones that hold it
		outside = append(outside, slices.DeleteFunc(entries, func(e event.Entry) bool { return e.ID.Phone != 0 })...)
	}
	return outside
}
