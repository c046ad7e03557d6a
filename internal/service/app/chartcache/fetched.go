package chartcache

import (
	"fmt"
	"slices"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
)

// The engine's runs need not have what the server sent of a chart either. So that too is stored until the next save.

const fetchedPrefix = "fetched/"

type fetched struct {
	_       struct{} `cbor:",toarray"`
	Entity  event.Entity
	Entries []byte
	Order   []event.Position // as in wire.Chart
}

func fetchedKey(n int) string { return fmt.Sprint(fetchedPrefix, n) }

// StoreFetched keeps the entries of a chart that was asked for in full.
func (c *Cache) StoreFetched(chart phone.Chart) {
	if chart.Recent == 0 || len(chart.Entries) == 0 || !record.Folded(chart.Entity) {
		return
	}
	f := fetched{Entity: chart.Entity, Order: chart.Order}
	for _, e := range slices.Concat(chart.Entries, chart.Seconds) {
		f.Entries = e.Append(f.Entries)
	}
	c.store.Put(fetchedKey(c.arrivals.fetched), pack.Record(f))
	c.arrivals.fetched++
	c.arrivals.unsynced = true
}

// RefileFetched files those that were kept before this start, and reports whether there were any. It must follow the
// engine's runs, since a chart is known to be new only if its registration is met first.
// It claims nothing more for a chart: the server's word that it was whole rested on entries that may not have been saved.
func (c *Cache) RefileFetched(now int64) (found bool) {
	for n := range c.arrivals.unfiled {
		var f fetched
		if pack.Load(c.store, fetchedKey(n), &f) != nil {
			continue // it is damaged, which the store reports
		}
		entries, _ := event.ReadEntries(nil, f.Entries) // likewise
		card := c.card(f.Entity, now)
		card.deepen(Full)
		for i := range entries {
			c.file(card, &entries[i])
		}
		if len(f.Order) > len(card.Order) {
			card.Order = f.Order
		}
	}
	found, c.arrivals.unfiled = c.arrivals.unfiled > 0, 0
	return found
}
