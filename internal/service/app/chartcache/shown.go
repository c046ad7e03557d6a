package chartcache

import (
	"slices"

	"lifeboat/internal/format/census"
	"lifeboat/internal/model/event"
)

// Shown is the positions at which every entry of an entity is on its chart, with its body. An entity's entries are
// numbered within each term, so nothing of it lies between two that follow on.
func (c *Cache) Shown(entity event.Entity) (shown event.Spans) {
	var last, lastNumber event.Position
	newest := map[event.Position]event.Position{} // the position of each term's last entry, by its number
	for _, e := range c.withoutEndedOrders(entity, slices.Clone(c.stamps(entity))) {
		if e.Position.Seq == 0 || e.Body == nil {
			continue
		}
		if e.Position.Term != last.Term {
			last = event.Position{Term: e.Position.Term}
			lastNumber = last
		}
		stretch := e.Position.Span()
		number := census.Number(&e, entity)
		if number.Seq == lastNumber.Seq+1 {
			stretch.From = last.Seq + 1
		}
		shown = shown.Extend(stretch)
		delete(newest, lastNumber)
		newest[number] = e.Position
		last = e.Position
		lastNumber = number
	}
	return shown.Union(c.afterTheLast(entity, newest))
}

// afterTheLast is the positions that are known to come after an entity's last entry of their term.
func (c *Cache) afterTheLast(entity event.Entity, newest map[event.Position]event.Position) event.Spans {
	card := c.Card(entity)
	if card.Depth == Unfollowed || card.Owed || c.Behind(entity) {
		return nil
	}
	empty := c.list.Header.Held
	if c.MayHavePast(entity) {
		empty = nil
	}
	empty = empty.Union(after(c.read.Held.Whole, c.listedThrough()))
	counted := card.Tally.Held.Union(card.Tally.Holes)
	for _, s := range counted {
		taken := event.Span{Term: s.Term, From: 1, To: event.MaxSeq}
		if at, filed := newest[counted.OfTerm(s.Term).Hull().Last()]; filed {
			taken.To = at.Seq
		}
		empty = empty.Minus(event.Spans{taken})
	}
	return empty
}

// after is the part of a set that comes after a position.
func after(set event.Spans, at event.Position) (later event.Spans) {
	for _, s := range set {
		if s.Term == at.Term {
			s.From = max(s.From, at.Seq+1)
		}
		if s.Term >= at.Term && s.From <= s.To {
			later = append(later, s)
		}
	}
	return later
}
