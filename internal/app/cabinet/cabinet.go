// Package cabinet files a phone's history by chart. The engine keeps it by position, in pages that are slow to decode
// and each hold a little of every chart, so a chart could not be opened from those in time.
//
// Everything here can be made again from the engine's store and the server. None of it counts as a copy.
package cabinet

import (
	"maps"
	"slices"

	"lifeboat/internal/clinic"
	"lifeboat/internal/event"
	"lifeboat/internal/pack"
	"lifeboat/internal/stock"
	"lifeboat/internal/store"
)

const contentsKey = "contents"

// A Cabinet has a card for every patient and blood unit that it has met, and the charts of those that it follows.
type Cabinet struct {
	store   store.Store
	changed func(event.Entity, *event.Entry)
	cards   map[event.Entity]*Card
	tray    map[event.Entity][]byte // canonical entries that are not yet merged into their charts
	read    progress
	index   *clinic.Index // of the cards; see kin
}

// progress is what has been filed of the engine's items.
type progress struct {
	Held   stock.Holdings
	Slices map[string]event.Span // by key in hexadecimal, since two slices of a page may hold different charts
}

type contents struct {
	_     struct{} `cbor:",toarray"`
	Cards []*Card
	Read  progress
}

// Open reads a cabinet, or starts an empty one. It calls changed for each entry that it files, with the chart.
func Open(st store.Store, changed func(event.Entity, *event.Entry)) *Cabinet {
	var saved contents
	if pack.Load(st, contentsKey, &saved) != nil {
		saved = contents{Read: progress{Slices: map[string]event.Span{}}}
	}
	c := &Cabinet{store: st, changed: changed, cards: map[event.Entity]*Card{}, tray: map[event.Entity][]byte{}, read: saved.Read}
	for _, card := range saved.Cards {
		c.cards[card.Entity] = card
	}
	return c
}

// Save puts all that has been filed in the store, which must keep either all of one sync or none of it.
func (c *Cabinet) Save() {
	for entity := range c.tray {
		c.stamps(entity)
	}
	c.store.Put(contentsKey, pack.Record(contents{Cards: slices.Collect(maps.Values(c.cards)), Read: c.read}))
}
