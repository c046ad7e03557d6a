package chartcache

import (
	"container/list"

	"lifeboat/internal/format/census"
	"lifeboat/internal/model/event"
)

// This file has what the cache remembers of the charts that it has read. A decoded entry takes about 600 bytes, so only
// the last few charts stay decoded. What is asked of every chart all the time is kept apart, and follows each new entry.

// maxDecoded is how many entries stay in memory, unless the last chart alone has more.
const maxDecoded = 8192

// decoded is the charts that were last read.
type decoded struct {
	charts  map[event.Entity]decodedChart
	order   list.List // their entities, the least recently read first
	entries int
	more    int // see Shortcuts.MoreDecoded
}

type decodedChart struct {
	entries []event.Entry
	tray    int           // how many of its tray's bytes are among them
	place   *list.Element // in the order
}

func (d *decoded) put(entity event.Entity, chart decodedChart) {
	old, found := d.charts[entity]
	if chart.place = old.place; found {
		d.order.MoveToBack(chart.place)
	} else {
		chart.place = d.order.PushBack(entity)
	}
	if d.charts == nil {
		d.charts = map[event.Entity]decodedChart{}
	}
	d.charts[entity] = chart
	d.entries += len(chart.entries) - len(old.entries)
	for d.order.Len() > 1 && d.entries > maxDecoded+d.more {
		oldest, _ := d.order.Front().Value.(event.Entity)
		d.drop(oldest)
	}
}

func (d *decoded) drop(entity event.Entity) {
	if chart, found := d.charts[entity]; found {
		d.entries -= len(chart.entries)
		delete(d.charts, entity)
		d.order.Remove(chart.place)
	}
}

// An inventory is what is on one chart, without the entries themselves.
type inventory struct {
	stamps census.Tally
	ids    map[event.ID]bool // whether each has its body; nil until a post comes for the chart
}

func (on *inventory) mayHaveHole(id event.ID) bool {
	hasBody, met := on.ids[id]
	return len(on.stamps.Holes) > 0 && (on.ids == nil || met && !hasBody)
}

// inventoryOf reads the chart only the first time, unless that fails.
func (c *Cache) inventoryOf(entity event.Entity) *inventory {
	if c.inventories[entity] != nil {
		return c.inventories[entity]
	}
	made := &inventory{stamps: c.Filed(entity)}
	if _, readable := c.decoded.charts[entity]; readable {
		c.inventories[entity] = made
	}
	return made
}

// idsOn names the events that are on a chart with their bodies.
func (c *Cache) idsOn(entity event.Entity) map[event.ID]bool {
	on := c.inventoryOf(entity)
	if on.ids == nil {
		stamps := c.stamps(entity)
		on.ids = make(map[event.ID]bool, len(stamps))
		for i := range stamps {
			on.ids[stamps[i].ID] = stamps[i].Body != nil
		}
	}
	return on.ids
}

// HadPost reports whether an entry that is being filed only stamps a post. It may be false of one from before this start.
func (c *Cache) HadPost(entity event.Entity, e *event.Entry) bool {
	on := c.inventories[entity]
	return on != nil && e.Position.Seq != 0 && on.ids[e.ID]
}

func (c *Cache) addToInventory(entity event.Entity, e *event.Entry) {
	on := c.inventories[entity]
	switch {
	case on == nil:
	case e.Body == nil || on.mayHaveHole(e.ID): // one copy of an event may give another its body
		delete(c.inventories, entity)
	default:
		on.stamps = on.stamps.With(census.TallyOf(entity, []event.Entry{*e}))
		if on.ids != nil {
			on.ids[e.ID] = true
		}
	}
}

// HasFiled reports whether any entry that was filed on a chart passes a test. If none does, none of History does either.
func (c *Cache) HasFiled(entity event.Entity, test func(*event.Entry) bool) bool {
	stamps := c.stamps(entity)
	for i := range stamps {
		if test(&stamps[i]) {
			return true
		}
	}
	return false
}

// forgetRead follows any change to a chart but a new entry.
func (c *Cache) forgetRead(entity event.Entity) {
	c.decoded.drop(entity)
	delete(c.inventories, entity)
}
