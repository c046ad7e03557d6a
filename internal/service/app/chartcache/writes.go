package chartcache

import (
	"slices"

	"lifeboat/internal/model/event"
)

// This file has the phone's own writes. The cache lists each until it is known to be safe, so that one which the outbox
// loses is noticed, and can be put back from its chart.

// A Write is what is listed of one.
type Write struct {
	Entities []event.Entity
	Time     int64
	// Withdrawn is set while the write counts for nothing, and is on no chart.
	Withdrawn bool
}

// Writes gives that list. It is to be read and not changed.
func (c *Cache) Writes() map[event.ID]Write { return c.read.Writes }

// WritesOn is the listed writes that name an entity. It is to be read and not kept.
func (c *Cache) WritesOn(entity event.Entity) []event.ID {
	if c.writesOn == nil {
		c.writesOn = map[event.Entity][]event.ID{}
		for id := range c.read.Writes {
			c.indexWrite(id)
		}
	}
	return c.writesOn[entity]
}

func (c *Cache) indexWrite(id event.ID) {
	for _, entity := range c.read.Writes[id].Entities {
		c.writesOn[entity] = append(c.writesOn[entity], id)
	}
}

// ListWrite adds a write to the list, without filing it.
func (c *Cache) ListWrite(e *event.Event) {
	if c.read.Writes == nil {
		c.read.Writes = map[event.ID]Write{}
	}
	_, listed := c.read.Writes[e.ID]
	c.read.Writes[e.ID] = Write{Entities: slices.Clone(e.Entities), Time: e.Time}
	if !listed && c.writesOn != nil {
		c.indexWrite(e.ID)
	}
}

// UnlistWrite takes a write off the list, since it is safe.
func (c *Cache) UnlistWrite(id event.ID) {
	for _, entity := range c.read.Writes[id].Entities {
		if left := slices.DeleteFunc(c.writesOn[entity], func(other event.ID) bool { return other == id }); len(left) > 0 {
			c.writesOn[entity] = left
		} else {
			delete(c.writesOn, entity)
		}
	}
	delete(c.read.Writes, id)
}

// FileWrite files a new write.
func (c *Cache) FileWrite(e event.Event, now int64) {
	c.storeArrival(arrival{Event: e.Append(nil)})
	c.RefileWrite(e, now)
}

// RefileWrite files a write that may be on its charts already.
func (c *Cache) RefileWrite(e event.Event, now int64) {
	c.ListWrite(&e)
	for _, entity := range e.Entities {
		c.Follow(entity, now)
		c.noteBeginning(c.cards[entity], e.Kind)
		c.noteUnheardOfUnit(c.cards[entity])
		c.cards[entity].noteAmendment(&e)
		c.file(c.cards[entity], &event.Entry{Event: e, Counts: make([]uint32, len(e.Entities))})
	}
}

// WithdrawWrite takes a listed write off its charts. If one cannot be read, the write is not yet Withdrawn.
func (c *Cache) WithdrawWrite(id event.ID) {
	w, listed := c.read.Writes[id]
	if !listed || w.Withdrawn {
		return
	}
	for _, entity := range w.Entities {
		c.DropUnstamped(entity, func(other event.ID) bool { return other == id })
	}
	w.Withdrawn = !slices.ContainsFunc(w.Entities, c.Unreadable)
	c.read.Writes[id] = w
}

// CopyOf gives a listed write from any of its charts. Its body is nil unless one has it exactly as it was written.
func (c *Cache) CopyOf(id event.ID) (found event.Entry) {
	for _, entity := range c.read.Writes[id].Entities {
		stamps := c.stamps(entity)
		i := slices.IndexFunc(stamps, func(e event.Entry) bool { return e.ID == id })
		if i < 0 {
			continue
		}
		found = stamps[i]
		if mayBeBare := isUnit(entity) && c.Card(entity).Owed; found.Body != nil && !mayBeBare && found.CheckBlob() == nil {
			return found
		}
		found.Body = nil
	}
	return found
}
