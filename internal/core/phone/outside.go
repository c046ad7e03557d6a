package phone

import (
	"slices"

	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
)

// No phone can post a record from the API, or one whose author has been switched off. But one that holds it can say that it exists.

// outsideEntries is how many of the newest entries are searched for those. It is over half a minute's at a busy site.
const outsideEntries = 2048

// Every open app holds the records that Settled does not speak for. If there are more than this, which takes over ten writes
// a second, only their keepers name them, to spare the air.
const mostUnsettled = 256

// Outside gives the API's records among the last that the phone holds, and any that Settled does not speak for.
func (m meshed) Outside() (outside []event.Entry) {
	items := slices.Clone(m.p.runStore.Items())
	slices.SortStableFunc(items, func(a, b runstore.Item) int { return b.Span.Last().Compare(a.Span.Last()) })
	room := outsideEntries
	for _, it := range items {
		if it.Span.Len() > room {
			continue
		}
		room -= it.Span.Len()
		entries, _ := m.p.Read(it) // what cannot be read here is left to the other phones that hold it
		outside = append(outside, entries...)
	}
	settled := func(e event.Entry) bool { return !m.Settled().Before(e.Position) }
	many := len(slices.DeleteFunc(slices.Clone(outside), settled)) > mostUnsettled
	return slices.DeleteFunc(outside, func(e event.Entry) bool {
		return e.ID.Phone != 0 && (settled(e) || many && !m.p.state.Duty.Has(e.Position))
	})
}
