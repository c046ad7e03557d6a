package chartcache

import (
	"errors"
	"math"
	"slices"

	"lifeboat/internal/core/server/known/order"
	"lifeboat/internal/format/census"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/storage/store"
)

const chartPrefix = "chart/"

func chartKey(entity event.Entity) string {
	return chartPrefix + event.Digest([]byte(entity.Type + "\x00" + entity.Key)).String()[:32]
}

// History gives an entity's events in history order, once each, and then the writes that have no stamp.
// A chart that cannot be read gives only what has come since it was stored, and is Behind; see also Read.
// The caller may change the slice, but nothing that its entries point to.
func (c *Cache) History(entity event.Entity) []event.Entry {
	return c.arranged(entity, slices.Clone(c.stamps(entity)))
}

// Unordered gives the entries of History, with their second stamps, in no order. That is far less work.
func (c *Cache) Unordered(entity event.Entity) []event.Entry {
	return c.inHistory(entity, slices.Clone(c.stamps(entity)))
}

// inHistory keeps those of a chart's stamps that its history has, in the same slice.
func (c *Cache) inHistory(entity event.Entity, stamps []event.Entry) []event.Entry {
	accounted := c.Card(entity).Tally.Held
	return slices.DeleteFunc(c.withoutEndedOrders(entity, stamps), func(e event.Entry) bool {
		// An entry that an index named is not missing if the server has since left it out as old.
		return c.void.Has(e.Position) || e.Body == nil && accounted.Has(census.Number(&e, entity))
	})
}

// arranged makes a history of some of a chart's stamps, in the same slice.
func (c *Cache) arranged(entity event.Entity, stamps []event.Entry) []event.Entry {
	entries := c.inHistory(entity, stamps)
	stamped := len(entries)
	for stamped > 0 && entries[stamped-1].Position.Seq == 0 {
		stamped--
	}
	return append(c.asServed(entity, order.Arrange(entries[:stamped])), entries[stamped:]...)
}

// stamps gives what is filed of an entity: its entries by position, second stamps included, and then the
// writes that have no known stamp, as they were filed. The caller must not change them, and they are good only until
// more is filed on the chart.
func (c *Cache) stamps(entity event.Entity) []event.Entry {
	card := c.cards[entity]
	if card == nil || card.Depth == Unfollowed {
		return nil
	}
	chart, cached := c.decoded.charts[entity]
	var err error
	if !cached {
		chart.entries, err = c.load(card)
	}
	tray := c.trays[entity]
	if !cached || chart.tray < len(tray) {
		merged := len(chart.entries)
		chart.entries, _ = event.ReadEntries(chart.entries, tray[chart.tray:]) // the tray never leaves memory
		chart.tray = len(tray)
		chart.entries = mergeFrom(chart.entries, merged)
	}
	if err == nil {
		c.decoded.put(entity, chart)
	}
	return chart.entries
}

// load reads the stored part of a chart. It fails only if the store cannot be read just now.
func (c *Cache) load(card *Card) (entries []event.Entry, err error) {
	frames, err := c.frames(card)
	return c.decodeShared(frames), err
}

func decodeFrames(frames [][]byte) (entries []event.Entry) {
	for _, frame := range frames {
		// The store has checked these bytes, and this package wrote them.
		canonical, _ := pack.Inflate(frame, math.MaxInt32)
		entries, _ = event.ReadEntries(entries, canonical)
	}
	return mergeFrom(entries, inOrder(entries))
}

// frames gives a stored chart: the deflated entries of each save since it was last compacted. A chart that is lost or
// cannot be read is owed, so that it is fetched again and is not shown as complete.
func (c *Cache) frames(card *Card) (frames [][]byte, err error) {
	key := chartKey(card.Entity)
	if card.Unpacked {
		frames, err = firstFrames(&c.charts, key)
	} else {
		err = pack.Load(&c.charts, key, &frames)
	}
	c.noteRead(card.Entity, err)
	switch {
	case err == nil:
		return frames, nil
	case errors.Is(err, store.ErrUnreadable):
		card.doubt()
		return nil, err
	case card.Size > 0:
		card.doubt()
		c.resize(card, 0)
		delete(c.inventories, card.Entity)
	}
	return nil, nil
}

// Flush adds an entity's tray to its stored chart.
func (c *Cache) Flush(entity event.Entity) {
	card := c.cards[entity]
	tray := c.trays[entity]
	if tray == nil {
		return
	}
	frames, err := c.frames(card)
	if err != nil {
		return // nothing may be written over it
	}
	if chart, cached := c.decoded.charts[entity]; cached {
		chart.entries = c.stamps(entity)
		chart.tray = 0
		c.decoded.put(entity, chart)
	}
	c.put(card, append(frames, pack.Deflate(tray)))
}

// put replaces a stored chart with one that has all that was in its tray.
func (c *Cache) put(card *Card, frames [][]byte) {
	record := pack.Record(frames)
	key := chartKey(card.Entity)
	c.charts.changes[key] = record
	c.resize(card, len(key)+len(record)+store.Overhead)
	card.Unpacked = false
	if len(frames) == 1 {
		card.Compacted = card.Size
	}
	c.emptyTray(card.Entity)
}

// Filed is the stamps that are on an entity's chart.
func (c *Cache) Filed(entity event.Entity) census.Tally {
	return census.TallyOf(entity, c.stamps(entity))
}

// LeftOut is how many of an entity's entries were not kept, as care did not need them.
func (c *Cache) LeftOut(entity event.Entity) int {
	return c.Filed(entity).Lacks(c.Card(entity).Tally)
}

// inOrder counts the first entries that have their bodies and rising positions, and so need no merging with each other.
func inOrder(entries []event.Entry) int {
	var last event.Position
	for i := range entries {
		if entries[i].Body == nil || !last.Before(entries[i].Position) {
			return i
		}
		last = entries[i].Position
	}
	return len(entries)
}

// mergeFrom is merge for entries whose first so many are merged already. A long chart's old entries seldom bear on
// those that are added, so it merges only from the first that does. It reuses the slice.
func mergeFrom(entries []event.Entry, merged int) []event.Entry {
	if merged == len(entries) {
		return entries
	}
	added := map[event.ID]bool{}
	var counters uint64         // a bit for each of theirs, which rules out most other entries quicker than the map
	var earliest event.Position // of those that are added with a stamp
	for i := range entries[merged:] {
		e := &entries[merged+i]
		added[e.ID] = true
		counters |= counterBit(e.ID)
		if e.Position.Seq != 0 && (earliest.Seq == 0 || e.Position.Before(earliest)) {
			earliest = e.Position
		}
	}
	from := 0
	for ; from < merged; from++ {
		e := &entries[from]
		if counters&counterBit(e.ID) != 0 && added[e.ID] || earliest.Seq != 0 && (e.Position.Seq == 0 || !e.Position.Before(earliest)) {
			break
		}
	}
	return append(entries[:from], merge(entries[from:])...)
}

func counterBit(id event.ID) uint64 { return 1 << (id.Counter % 64) }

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
			e.Body = known.body
			events[e.ID] = copies{body: known.body, taken: true}
			kept = append(kept, *e)
		}
	}
	return kept
}
