package chartcache

import (
	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// Request asks for what a chart lacks, with so many recent entries. Of its posts, it asks only for the stamps.
func (c *Cache) Request(entity event.Entity, recent int) wire.AskChart {
	ask := wire.AskChart{Entity: entity, Have: c.have(entity, recent), Recent: recent}
	if !c.unmatched[entity] {
		ask.Unstamped = wire.MarksOf(c.stamps(entity))
	}
	return ask
}

// JoinStamps gives an answer all its entries. If the chart does not have just the events that the answer has stamps for,
// the answer is of no use. The next request is then for whole entries, or it could fail in the same way for ever.
func (c *Cache) JoinStamps(answer *phone.Chart) (joined bool) {
	if answer.Stamps == nil {
		delete(c.unmatched, answer.Entity)
		return true
	}
	entries, err := answer.Stamps.Join(answer.Entries, c.stamps(answer.Entity))
	if err != nil {
		c.unmatched[answer.Entity] = true
		return false
	}
	answer.Entries, answer.Stamps = entries, nil
	return true
}
