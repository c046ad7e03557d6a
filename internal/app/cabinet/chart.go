package cabinet

import (
	"errors"
	"slices"

	"lifeboat/internal/event"
	"lifeboat/internal/order"
	"lifeboat/internal/pack"
	"lifeboat/internal/store"
)

func chartKey(entity event.Entity) string {
	return "chart/" + event.Digest([]byte(entity.Type + "\x00" + entity.Key)).String()[:32]
}

func (c *Cabinet) hasChart(entity event.Entity) bool {
	_, err := c.store.Get(chartKey(entity))
	return !errors.Is(err, store.ErrMissing) && !errors.Is(err, store.ErrDamaged) || c.tray[entity] != nil
}

// stamps gives what is filed of an entity: its entries by position, second stamps included, and then the phone's own
// writes that have no known stamp, as they were written. A chart that was damaged is owed again.
func (c *Cabinet) stamps(entity event.Entity) []event.Entry {
	filed, entries, err := c.load(entity)
	if errors.Is(err, store.ErrUnreadable) {
		return c.unfiled(entity)
	}
	if err != nil && !errors.Is(err, store.ErrMissing) {
		filed, entries = nil, nil
		c.store.Delete(chartKey(entity))
		if card := c.cards[entity]; card != nil {
			card.Owed = true
		}
	}
	tray := c.tray[entity]
	if tray == nil {
		return entries
	}
	delete(c.tray, entity)
	entries, _ = event.ReadEntries(entries, tray) // the tray never leaves memory
	canonical := slices.Concat(filed, tray)
	if !merged(entries) {
		entries, canonical = merge(entries), canonical[:0]
		for i := range entries {
			canonical = entries[i].Append(canonical)
		}
	}
	c.store.Put(chartKey(entity), pack.Record(canonical))
	return entries
}

// unfiled stands in for a chart that the store cannot read just now. It gives only the tray's entries, and writes
// nothing over the chart, which is owed so that it is not shown as complete.
func (c *Cabinet) unfiled(entity event.Entity) []event.Entry {
	if card := c.cards[entity]; card != nil {
		card.Owed = true
	}
	entries, _ := event.ReadEntries(nil, c.tray[entity]) // the tray never leaves memory
	return merge(entries)
}

// History gives an entity's events in history order, once each, and then the phone's own unstamped writes.
func (c *Cabinet) History(entity event.Entity) []event.Entry {
	entries := c.stamps(entity)
	stamped := len(entries)
	for stamped > 0 && entries[stamped-1].Position.Seq == 0 {
		stamped--
	}
	return append(c.asServed(entity, order.Arrange(entries[:stamped:stamped])), entries[stamped:]...)
}

// load makes room for the entries at once, and for the tray's: growing cost as much as reading.
func (c *Cabinet) load(entity event.Entity) (canonical []byte, entries []event.Entry, err error) {
	const smallEntry = 150 // bytes
	if err = pack.Load(c.store, chartKey(entity), &canonical); err == nil {
		entries, err = event.ReadEntries(make([]event.Entry, 0, (len(canonical)+len(c.tray[entity]))/smallEntry), canonical)
	}
	return canonical, entries, err
}

// merged reports whether merge would change nothing, as when the newest entries have just been added at the end.
func merged(entries []event.Entry) bool {
	var last event.Position
	for i := range entries {
		if entries[i].Body == nil || !last.Before(entries[i].Position) {
			return false
		}
		last = entries[i].Position
	}
	return true
}

// merge keeps one entry for each position, gives every stamp of an event whatever body any copy had, and drops an
// unstamped write once it has a stamp.
func merge(entries []event.Entry) []event.Entry {
	type copies struct {
		body  []byte
		taken bool
	}
	events := make(map[event.ID]copies, len(entries))
	var stamped, unstamped []*event.Entry
	for i := range entries {
		e := &entries[i]
		if e.Body != nil {
			events[e.ID] = copies{body: e.Body}
		}
		if e.Position.Seq != 0 {
			stamped = append(stamped, e)
		} else {
			unstamped = append(unstamped, e)
		}
	}
	slices.SortFunc(stamped, func(a, b *event.Entry) int { return a.Position.Compare(b.Position) })
	stamped = slices.CompactFunc(stamped, func(a, b *event.Entry) bool { return a.Position == b.Position })
	kept := make([]event.Entry, 0, len(stamped)+len(unstamped))
	for _, e := range append(stamped, unstamped...) {
		if known := events[e.ID]; e.Position.Seq != 0 || !known.taken {
			e.Body, events[e.ID] = known.body, copies{body: known.body, taken: true}
			kept = append(kept, *e)
		}
	}
	return kept
}

// Broken reports whether an entity's stamps skip a count, which shows that some are not even known by name.
func (c *Cabinet) Broken(entity event.Entity) bool {
	stamps := c.stamps(entity)
	var term event.Term
	var next uint32
	for i := range stamps {
		e := &stamps[i]
		if e.Position.Seq == 0 {
			break
		}
		if e.Position.Term != term {
			term, next = e.Position.Term, 1
		}
		if e.Counts[slices.Index(e.Entities, entity)] != next {
			return true
		}
		next++
	}
	return false
}
