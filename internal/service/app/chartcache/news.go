package chartcache

import (
	"slices"

	"lifeboat/internal/clinic"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// This file takes the server's news of the ward's charts. Care comes first, so for a while a chart can be behind and yet
// have every dose.

// FileNews files entries that the server has picked for this ward. Where ours is true of a chart, that is followed in full.
func (c *Cache) FileNews(entries []event.Entry, now int64, ours func(event.Entity) bool) {
	for i := range entries {
		e := &entries[i]
		for _, entity := range e.Entities {
			if ours(entity) || c.Card(entity).Depth != Unfollowed {
				c.meet(c.card(entity, now), e, func() bool { return ours(entity) })
			}
		}
	}
}

// NoteCareCame follows the filing of all the care that an outline speaks for.
func (c *Cache) NoteCareCame(outline wire.Outline) {
	for _, group := range outline.Groups {
		c.cover(group)
	}
}

// Compare notes each group of charts that has just the care that an outline speaks for, whether that is stamped here or not.
// It gives the other groups' charts, but for those that have every entry.
func (c *Cache) Compare(outline wire.Outline) (differing []event.Entity) {
	for _, group := range outline.Groups {
		var lacking []event.Entity
		for _, o := range group.Charts {
			if c.Card(o.Entity).Tally.Lacks(o.Tally()) > 0 {
				lacking = append(lacking, o.Entity)
			}
		}
		switch {
		case len(lacking) == 0:
		case group.Care == 0 || c.sumOfCare(group, outline.Writes) == group.Care:
			c.cover(group)
		default:
			differing = append(differing, lacking...)
		}
	}
	return differing
}

func (c *Cache) sumOfCare(group wire.OutlineGroup, among stretch.Ranges) (sum uint64) {
	for _, o := range group.Charts {
		stamps := c.stamps(o.Entity)
		for i := range stamps {
			if e := &stamps[i]; e.Body != nil && among.Has(wire.ShortID(e.ID)) && !(clinic.Care{}).Lapses(o.Entity, e.Kind) {
				sum += wire.CareMark(&e.Event, o.Entity)
			}
		}
	}
	return sum
}

func (c *Cache) cover(group wire.OutlineGroup) {
	for _, o := range group.Charts {
		if card := c.cards[o.Entity]; card != nil && card.Depth != Unfollowed {
			card.covered = card.covered.With(o.Tally())
		}
	}
}

// LacksCare is Behind, but false if all that a chart lacks is known to be notes, vital signs, or the stamps of its posts.
func (c *Cache) LacksCare(entity event.Entity) bool {
	if !c.Behind(entity) {
		return false
	}
	card := c.Card(entity)
	line, listed := c.lineOf(&card)
	switch {
	case c.Unreadable(entity):
		return true
	case listed:
		return card.Tally.With(card.covered).Lacks(line.Tally) > 0
	}
	return !c.BeganSinceList(entity)
}

// BeganSinceList reports whether a chart is too new for the list, and has been here from its first record. An older one
// that is not listed may have ended unseen, so its author's clock and this phone's must both show it to be new.
func (c *Cache) BeganSinceList(entity event.Entity) bool {
	const stampedWithin = 15_000 // in milliseconds
	card, since := c.Card(entity), c.asOf-stampedWithin
	if _, listed := c.list.Find(entity); listed || c.list.Partial() || card.Vouched.Term == 0 || card.Owed || card.Used < since {
		return false
	}
	stamps, accounted := c.stamps(entity), c.accounted()
	old := func(e event.Entry) bool { return e.Time < since || accounted.Has(e.Position) }
	return slices.ContainsFunc(stamps, func(e event.Entry) bool { return begins(e.Kind) }) && !slices.ContainsFunc(stamps, old)
}

// Whole is the positions whose every entry has been read from the engine.
func (c *Cache) Whole() event.Spans { return c.read.Held.Whole }
