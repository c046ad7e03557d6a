package chartcache

import (
	"slices"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/format/census"
	"lifeboat/internal/model/event"
)

// A claim is the entries of a chart that the server has been told not to send. Its answer completes the chart only if
// they are all still there.
type claim struct {
	tally    census.Tally
	answered bool
}

// have is the entries that the server need not send, for a request of so many recent ones. A unit's that are owed may be
// bare. A summary's orders are asked for again, to learn which it omits.
func (c *Cache) have(entity event.Entity, recent int) (have census.Tally) {
	if isSummary(entity, recent) {
		have = census.TallyOf(entity, slices.DeleteFunc(slices.Clone(c.stamps(entity)), isOrder))
	} else if !isUnit(entity) || !c.Card(entity).Owed {
		have = c.Filed(entity)
	}
	if c.claims[entity].answered {
		delete(c.claims, entity)
	}
	c.claims[entity] = claim{tally: c.claims[entity].tally.With(have)}
	if card := c.Card(entity); !card.Owed && !isSummary(entity, recent) && c.needsNoOld(entity, recent) {
		return have.With(card.Tally)
	}
	return have
}

// needsNoOld reports whether the old observations that a chart has dropped are as needless as they were. They lie between
// its doses, so that to name only what is filed takes a span for each.
func (c *Cache) needsNoOld(entity event.Entity, recent int) bool {
	stamps := c.stamps(entity)
	for i := range stamps {
		switch e := &stamps[i]; {
		case clinic.Amends(&e.Event) || record.KindOf(e.Kind) == record.KindMerge || record.KindOf(e.Kind) == record.KindDischarge:
			return false
		case record.Observation(e.Kind):
			recent--
		}
	}
	return recent <= 0
}

// settleClaim follows the filing of an answer.
func (c *Cache) settleClaim(card *Card) {
	claimed, asked := c.claims[card.Entity]
	if !asked {
		return
	}
	c.claims[card.Entity] = claim{tally: claimed.tally, answered: true}
	if len(claimed.tally.Held) > 0 && c.Filed(card.Entity).Lacks(claimed.tally) > 0 {
		card.doubt()
	} else if c.Unreadable(card.Entity) {
		c.failures[card.Entity] = failure{err: c.failures[card.Entity].err, refetched: true}
	}
}
