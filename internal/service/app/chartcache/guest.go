package chartcache

import (
	"slices"

	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
)

// This file is for a harness that runs hundreds of apps on one machine.

// Shortcuts spare work that each app would do on its own processor. A real one takes none.
type Shortcuts struct {
	// Abridge picks the entries of a chart that are folded, into a new slice. The chart itself keeps them all.
	Abridge func(stamps []event.Entry) []event.Entry
	// Decode stands in for the decoding of a stored chart, so that apps can share its memory.
	Decode func(frames [][]byte, decode func() []event.Entry) []event.Entry
	// MoreDecoded is how many more entries may stay in memory than on a phone.
	MoreDecoded int
}

// TakeShortcuts is for a harness, straight after Open.
func (c *Cache) TakeShortcuts(s Shortcuts) { c.shortcuts, c.decoded.more = s, s.MoreDecoded }

// ToFold is History, unless a harness abridges it.
func (c *Cache) ToFold(entity event.Entity) []event.Entry {
	if c.shortcuts.Abridge == nil {
		return c.History(entity)
	}
	return c.arranged(entity, c.shortcuts.Abridge(c.stamps(entity)))
}

// decodeShared gives a slice that is copied before anything is added to it.
func (c *Cache) decodeShared(frames [][]byte) []event.Entry {
	if c.shortcuts.Decode == nil {
		return decodeFrames(frames)
	}
	return slices.Clip(c.shortcuts.Decode(frames, func() []event.Entry { return decodeFrames(frames) }))
}

// Bodies names the records of History that have their bodies, without putting them in order.
func (c *Cache) Bodies(entity event.Entity) map[event.ID]bool {
	stamps := c.stamps(entity)
	if len(c.read.Omitted[entity]) > 0 {
		stamps = c.withoutEndedOrders(entity, slices.Clone(stamps))
	}
	ids := make(map[event.ID]bool, len(stamps))
	for i := range stamps {
		if e := &stamps[i]; e.Body != nil && !c.void.Has(e.Position) {
			ids[e.ID] = true
		}
	}
	return ids
}

// Rereading gives the only charts that FileItem would take anything for from an item. If ok is false, it needs the whole item.
func (c *Cache) Rereading(it runstore.Item) (charts []event.Entity, ok bool) {
	for entity, due := range c.again.entities {
		if due {
			charts = append(charts, entity)
		}
	}
	return charts, c.read.covers(it) && c.read.Counted.Covers(it.Span)
}
