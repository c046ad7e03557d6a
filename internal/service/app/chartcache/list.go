package chartcache

import (
	"slices"

	"lifeboat/internal/format/census"
	"lifeboat/internal/model/event"
)

// List is the list of charts in use that the cache goes by, and when it was right. The time is zero if it has none.
func (c *Cache) List() (list *census.List, asOf int64) { return c.list, c.asOf }

// Adopt goes by a newer list. It follows in full the charts that a ward needs, and the others briefly if there is room.
func (c *Cache) Adopt(list *census.List, asOf int64, ward string, now int64) {
	for _, line := range c.list.Lines {
		if card := c.cards[line.Entity]; card != nil && card.Tally.Lacks(line.Tally) == 0 && !c.list.Early() {
			card.Vouched = c.listedThrough() // it may be about to leave the list
		}
	}
	listed := c.Listed()
	c.allowFor(list.Header.Held.Minus(listed).Minus(c.read.Held.Whole))
	if c.read.Listed = nil; list.Early() {
		c.read.Listed = listed
	}
	c.list = list
	c.asOf = asOf
	for i, line := range list.Lines {
		card := c.card(line.Entity, now)
		card.line = i
		card.Met = card.Met || len(line.Tally.Held)+len(line.Tally.Holes) > 0
		if len(line.Wards) == 1 && card.Depth != Full {
			card.Ward = line.Wards[0]
		}
		switch {
		case card.Depth == Full:
		case line.NeededBy(ward) || isUnit(line.Entity):
			card.deepen(Full)
			c.changed(line.Entity, nil)
		case !c.Crowded():
			card.deepen(Brief)
		}
	}
}

// Listed is the positions that the server had when it made the list. After an early one, it has the last list's too.
func (c *Cache) Listed() event.Spans { return c.read.Listed.Union(c.list.Header.Held) }

// accounted is the positions that the list speaks for, whether or not the server had them back.
func (c *Cache) accounted() event.Spans {
	if !c.list.Early() {
		return c.list.Header.Held
	}
	return c.Listed().Union(c.list.Judged())
}

// allowFor takes back what was vouched for beyond some positions that have not been read. It matters when a server
// comes by old entries late.
func (c *Cache) allowFor(unread event.Spans) {
	if len(unread) == 0 || c.listedThrough().Before(unread[0].First()) {
		return
	}
	before := event.Position{Term: unread[0].Term, Seq: unread[0].From - 1}
	for _, card := range c.cards {
		if before.Before(card.Vouched) {
			card.Vouched = before
		}
	}
}

// listedThrough is the last position that the list accounts for.
func (c *Cache) listedThrough() (last event.Position) {
	if held := c.list.Header.Held; len(held) > 0 {
		last = held[len(held)-1].Last()
	}
	return last
}

// Behind reports whether the server may have had entries of a chart, when it made the list, that the cache has not met.
// So is a chart that cannot be read.
func (c *Cache) Behind(entity event.Entity) bool {
	card := c.Card(entity)
	if c.Unreadable(entity) {
		return true
	}
	if line, listed := c.lineOf(&card); listed {
		return card.Tally.Lacks(line.Tally) > 0
	}
	if card.Vouched.Term == 0 || card.Depth == Unfollowed && card.Met {
		return len(c.accounted()) > 0 // whatever was read of it may have been dropped
	}
	return len(after(c.accounted(), card.Vouched).Minus(c.read.Held.Whole)) > 0
}

// lineOf gives a card's line of the list. That seldom needs a search.
func (c *Cache) lineOf(card *Card) (line census.Line, listed bool) {
	if lines := c.list.Lines; card.line < len(lines) && lines[card.line].Entity == card.Entity {
		return lines[card.line], true
	}
	return c.list.Find(card.Entity)
}

// MayHaveMissed reports whether the server may have had a patient, or a unit, of which the cache has no card.
func (c *Cache) MayHaveMissed(like event.Entity) bool {
	return c.asOf == 0 || c.list.Partial() || len(c.accounted().Minus(*c.read.carded(like))) > 0
}

// LastUncarded is the last position at which the server may have had a patient of whom the cache has no card, or zero.
func (c *Cache) LastUncarded() (last event.Position) {
	if uncarded := c.accounted().Minus(c.read.Patients); len(uncarded) > 0 {
		last = uncarded[len(uncarded)-1].Last()
	}
	return last
}

func (p *progress) carded(like event.Entity) *event.Spans {
	if isUnit(like) {
		return &p.Units
	}
	return &p.Patients
}

// MayHavePast reports whether a chart is only taken to start where it does, as that of a patient who comes back would be.
// An early list may take it to do so too.
func (c *Cache) MayHavePast(entity event.Entity) bool {
	_, listed := c.list.Find(entity)
	vouched := c.Card(entity).Vouched
	checked := func(e event.Entry) bool { return e.Position.Seq != 0 && !vouched.Before(e.Position) }
	return (!listed || c.list.Early()) && c.MayHaveMissed(entity) && !slices.ContainsFunc(c.stamps(entity), checked)
}

// Finished reports whether the server, knowing all that the cache has of an entity, left it off the list.
func (c *Cache) Finished(entity event.Entity) bool {
	_, listed := c.list.Find(entity)
	news := func(e event.Entry) bool { return !c.list.Judged().Has(e.Position) }
	return !listed && !c.list.Partial() && !slices.ContainsFunc(c.stamps(entity), news) && !c.Unreadable(entity)
}

// HasLeft reports whether the list shows that a patient has left the ward on their card, though no record here may.
func (c *Cache) HasLeft(entity event.Entity) bool {
	card := c.Card(entity)
	return card.Ward != "" && c.list.Judged().Has(card.Placed) && c.Behind(entity) && c.Finished(entity)
}

// Exclude keeps some positions out of every chart. They are not stored, and no chart is reported as changed.
func (c *Cache) Exclude(void event.Spans) { c.void = void }

// Reconsider reports every chart as changed.
func (c *Cache) Reconsider() {
	for entity, card := range c.cards {
		if card.Depth != Unfollowed {
			c.changed(entity, nil)
		}
	}
}
