package chartcache

import (
	"lifeboat/internal/format/census"
	"lifeboat/internal/model/event"
)

// A claim is the entries of a chart that the server has been told not to send. Its answer completes the chart only if
// they are all still there.
type claim struct {
	tally    census.Tally
	answered bool
}

// Have is the entries that the server need not send. A unit's that are owed may be bare.
func (c *Cache) Have(entity event.Entity) (have census.Tally) {
	if !isUnit(entity) || !c.Card(entity).Owed {
		have = c.Filed(entity)
	}
	if c.claims[entity].answered {
		delete(c.claims, entity)
	}
	c.claims[entity] = claim{tally: c.claims[entity].tally.With(have)}
	return have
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
