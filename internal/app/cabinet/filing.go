package cabinet

import (
	"encoding/hex"
	"maps"

	"lifeboat/internal/clinic"
	"lifeboat/internal/event"
	"lifeboat/internal/run"
	"lifeboat/internal/stock"
)

// Unread gives the engine's items that may hold something new. A page that only replaces the small runs it was made
// of is not among them.
func (c *Cabinet) Unread(items []stock.Item) (unread []stock.Item) {
	for _, it := range items {
		if !c.read.covers(it) {
			unread = append(unread, it)
		}
	}
	return unread
}

func (p *progress) covers(it stock.Item) bool {
	switch {
	case p.Held.Whole.Covers(it.Span):
		return true
	case it.Parts.Has(run.Whole):
		return false
	case it.Parts.Has(run.Sliced):
		return p.Slices[hex.EncodeToString([]byte(it.Key))] == it.Span
	case it.Parts.Has(run.Essential):
		return p.Held.Essential.Covers(it.Span)
	}
	return p.Held.Index.Covers(it.Span)
}

// FileItem files one item's entries. Where keeps is true of an entry and one of its entities, that one is followed.
func (c *Cabinet) FileItem(it stock.Item, entries []event.Entry, now int64, keeps func(e *event.Entry, entity int) bool) {
	// A small run without bodies is a foretaste, and will be read again with them.
	final := it.Parts&(run.Essential|run.Sliced|run.Paged) != 0
	for i := range entries {
		e := &entries[i]
		for j, entity := range e.Entities {
			if meant := clinic.TypeOf(entity); meant != clinic.PatientType && meant != clinic.UnitType {
				continue
			}
			card := c.card(entity, now)
			if !card.Followed && (card.Retired || keeps(e, j)) {
				card.follow()
			}
			if final && !card.Pages.Has(e.Position) {
				card.Pages = card.Pages.Union(event.Spans{e.Position.Page()})
			}
			c.file(card, e)
		}
	}
	if c.read.Held = c.read.Held.With(it.Span, it.Parts); it.Parts.Has(run.Sliced) {
		c.read.Slices[hex.EncodeToString([]byte(it.Key))] = it.Span
	}
}

// FileChart files the server's view of one entity, which settles whatever was owed.
func (c *Cabinet) FileChart(entity event.Entity, entries []event.Entry, now int64) {
	card := c.card(entity, now)
	card.Followed, card.Owed = true, false
	c.noteOrder(entity, entries)
	for i := range entries {
		c.file(card, &entries[i])
	}
}

// FileWrite files one of the phone's own writes, which need not have been stamped.
func (c *Cabinet) FileWrite(e event.Event, now int64) {
	for _, entity := range e.Entities {
		card := c.card(entity, now)
		card.follow()
		c.file(card, &event.Entry{Event: e, Counts: make([]uint32, len(e.Entities))})
	}
}

func (c *Cabinet) file(card *Card, e *event.Entry) {
	if card.note(e); card.Followed {
		c.tray[card.Entity] = e.Append(c.tray[card.Entity])
		c.changed(card.Entity, e)
	}
}

// Reread settles what is owed to a chart without a server, by having the items that mention it read again.
func (c *Cabinet) Reread(entity event.Entity) {
	card := c.cards[entity]
	if card == nil || !card.Owed {
		return
	}
	card.Owed = false
	held := &c.read.Held
	held.Index, held.Essential, held.Whole = held.Index.Minus(card.Pages), held.Essential.Minus(card.Pages), held.Whole.Minus(card.Pages)
	maps.DeleteFunc(c.read.Slices, func(_ string, span event.Span) bool { return card.Pages.Overlaps(span) })
}

// Forget drops the record of having read slices that the engine no longer holds.
func (c *Cabinet) Forget(held event.Spans) {
	maps.DeleteFunc(c.read.Slices, func(_ string, span event.Span) bool { return !held.Overlaps(span) })
}
