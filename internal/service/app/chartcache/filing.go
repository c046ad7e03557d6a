package chartcache

import (
	"encoding/hex"
	"maps"
	"reflect"
	"slices"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/census"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
)

// rereading is a second pass over the engine's items, for charts that passed entries over.
type rereading struct {
	entities map[event.Entity]bool // true while the pass is for them
	read     *progress             // nil between passes
}

// Unread gives the engine's items that may hold something new, oldest first. Those that the list of charts in use has
// accounted for come last. A page that only replaces the small runs it was made of is not among them.
func (c *Cache) Unread(items []runstore.Item) []runstore.Item {
	var news, others []runstore.Item
	for _, it := range items {
		switch {
		case c.read.covers(it) && c.read.Counted.Covers(it.Span) && (c.again.read == nil || c.again.read.covers(it)):
		case c.list.Header.Held.Covers(it.Span):
			others = append(others, it)
		default:
			news = append(news, it)
		}
	}
	if len(news)+len(others) == 0 && c.again.read != nil {
		c.again.read = nil
		for entity := range c.again.entities {
			c.again.entities[entity] = false
		}
	}
	return append(news, others...)
}

func (p *progress) covers(it runstore.Item) bool {
	switch {
	case p.Held.Whole.Covers(it.Span):
		return true
	case it.Parts.Has(run.Whole):
		return false
	case it.Parts.Has(run.Sliced):
		return p.Slices[hex.EncodeToString([]byte(it.Key))] == it.Span
	case it.Parts.Has(run.Essential):
		return p.Held.Essential.Covers(it.Span)
	}
	return p.Held.Index.Covers(it.Span)
}

func (p *progress) add(it runstore.Item) {
	// A large body that is held apart is named here, and so its chart shows that it lacks it. No other chart is behind.
	if it.Parts.Has(run.Apart) && !it.Parts.Has(run.Paged) {
		it.Parts |= run.Whole
	}
	p.Held = p.Held.With(it.Span, it.Parts)
	if it.Parts.Has(run.Sliced) {
		p.Slices[hex.EncodeToString([]byte(it.Key))] = it.Span
	}
}

// FileItem files one item's entries. Where ours is true of an entry and one of its entities, that one is followed in full.
func (c *Cache) FileItem(it runstore.Item, entries []event.Entry, now int64, ours func(e *event.Entry, entity int) bool) {
	first := !c.read.covers(it)
	counting := first || !c.read.Counted.Covers(it.Span)
	for i := range entries {
		e := &entries[i]
		for j, entity := range e.Entities {
			switch {
			case !counting || !record.Folded(entity):
			case first:
				c.meet(c.card(entity, now), e, func() bool { return ours(e, j) })
			case c.cards[entity] == nil: // it was dropped
				card := c.card(entity, now)
				card.Met = true
				card.doubt()
			}
			// A move tells which stay care belongs to, even with no body.
			if c.again.entities[entity] && c.cards[entity] != nil && (e.Body != nil || record.KindOf(e.Kind) == record.KindMove) {
				c.file(c.cards[entity], e)
			}
		}
	}
	if counting {
		c.read.Counted = c.read.Counted.Union(event.Spans{it.Span})
		c.read.Patients = c.read.Patients.Union(event.Spans{it.Span})
		c.read.Units = c.read.Units.Union(event.Spans{it.Span})
	}
	c.read.add(it)
	if c.again.read != nil {
		c.again.read.add(it)
	}
}

func isUnit(entity event.Entity) bool { return record.TypeOf(entity) == record.UnitType }

// meet takes an entry from the engine. The list has already said what to follow of those that it covers, but every
// unit is followed, since a bag that was used long ago must still draw a warning.
func (c *Cache) meet(card *Card, e *event.Entry, ours func() bool) {
	news := !c.list.Header.Held.Has(e.Position)
	if news {
		c.noteBeginning(card, e.Kind)
	}
	switch {
	case card.Depth == Full:
	case isUnit(card.Entity) || news && ours():
		card.deepen(Full)
	case news && !c.Crowded():
		card.deepen(Brief)
	}
	switch {
	case card.Depth == Unfollowed:
		c.note(card, e)
		card.Met = true
	case card.Tally.Has(e, card.Entity):
	case card.Depth == Brief && record.Observation(e.Kind):
		card.count(e)
		card.Owed = true
	default:
		card.noteAmendment(&e.Event)
		c.file(card, e)
	}
}

// noteAmendment has a patient's summary fetched again, since what was left out of it may now be needed: the dose before
// one that is struck, or an order that is no longer stopped.
func (card *Card) noteAmendment(e *event.Event) {
	if card.Owed && clinic.Amends(e) && !isUnit(card.Entity) {
		card.doubt()
	}
}

// noteBeginning takes a chart that starts after the list, with the record that charts start with, to have no past.
// If it has one, the next list shows that.
func (c *Cache) noteBeginning(card *Card, kind string) {
	if !card.Met && begins(kind) {
		card.Vouched = c.listedThrough()
	}
}

// noteUnheardOfUnit takes a unit that an unstamped record is the first to name to have no past, if the cache has a card for
// every unit that the server had. Only then can the phone say that it was never received.
func (c *Cache) noteUnheardOfUnit(card *Card) {
	if isUnit(card.Entity) && !card.Met && card.Vouched.Term == 0 && !c.MayHaveMissed(card.Entity) {
		card.Vouched = c.listedThrough()
	}
}

func begins(kind string) bool {
	return record.KindOf(kind) == record.KindRegister || record.KindOf(kind) == record.KindBloodReceive
}

// JustCare is a number of recent entries to ask for, which is too few to complete a chart that is owed.
const JustCare = leastRecent / 2

// FileChart files the server's answer about one entity.
func (c *Cache) FileChart(chart phone.Chart, now int64) {
	card := c.card(chart.Entity, now)
	before := c.footingOf(chart.Entity)
	if !isSummary(chart.Entity, chart.Recent) {
		card.Depth = Full
		card.Owed = card.Owed && (chart.Recent == JustCare || isUnit(chart.Entity) && c.leavesBare(chart))
	} else {
		card.Depth = max(card.Depth, Brief)
		card.Owed = true
	}
	entries := slices.Concat(chart.Entries, chart.Seconds)
	for i := range entries {
		if !card.Tally.Has(&entries[i], card.Entity) {
			c.note(card, &entries[i])
		}
	}
	card.Tally = card.Tally.With(chart.Tally) // first, since to count entries that have gaps between them is slow
	if len(entries) > manyEntries {
		delete(c.inventories, card.Entity)
	}
	first := card.Size == 0 && c.trays[card.Entity] == nil
	for i := range entries {
		c.file(card, &entries[i])
	}
	if first && len(entries) > 0 {
		card.served = len(c.trays[card.Entity])
	}
	card.covered = card.covered.With(census.Tally{Held: chart.Stands})
	card.Vouched = chart.Through
	card.Order = chart.Order
	c.read.Cleared = noted(c.read.Cleared, chart.Entity, chart.Cleared)
	c.read.Sought = noted(c.read.Sought, chart.Entity, chart.Sought)
	c.noteOmitted(chart)
	c.settleClaim(card)
	if len(entries) > 0 || !reflect.DeepEqual(before, c.footingOf(chart.Entity)) {
		c.changed(chart.Entity, nil)
	}
}

// With more than manyEntries in an answer, it is quicker to make the chart's inventory afresh.
const manyEntries = 64

// A footing is all that a fold may go by of a chart, but its entries. Most answers about an open chart change neither.
type footing struct {
	card                       Card
	cleared, sought, omitted   event.Spans
	behind, past, stillFailing bool
}

func (c *Cache) footingOf(entity event.Entity) footing {
	card := c.Card(entity)
	card.Vouched, card.covered = event.Position{}, census.Tally{}
	return footing{
		card: card, cleared: c.read.Cleared[entity], sought: c.read.Sought[entity], omitted: c.read.Omitted[entity],
		behind: c.Behind(entity), past: c.MayHavePast(entity), stillFailing: c.Unreadable(entity) && !c.failures[entity].refetched,
	}
}

// noted gives a map with one chart's positions replaced.
func noted(all map[event.Entity]event.Spans, entity event.Entity, its event.Spans) map[event.Entity]event.Spans {
	if len(its) == 0 {
		delete(all, entity)
		return all
	}
	if all == nil {
		all = map[event.Entity]event.Spans{}
	}
	all[entity] = its
	return all
}

// Sought is the positions that the server lacks and that may hide an entry of a chart. Where the chart has an entry
// here from a stretch of them, the phone had the chart before they were lost, so it leaves out as much of that stretch as the phone has read.
func (c *Cache) Sought(entity event.Entity) event.Spans {
	if len(c.read.Sought[entity]) == 0 {
		return nil
	}
	history := c.History(entity)
	followed := slices.DeleteFunc(slices.Clone(c.read.Sought[entity]), func(s event.Span) bool {
		return !slices.ContainsFunc(history, func(e event.Entry) bool { return event.Spans{s}.Has(e.FirstStamp()) })
	})
	return c.read.Sought[entity].Minus(followed.Intersect(c.read.Counted))
}

// Cleared is the written-off positions that the server has said can hide no entry of a chart.
func (c *Cache) Cleared(entity event.Entity) event.Spans { return c.read.Cleared[entity] }

func (c *Cache) file(card *Card, e *event.Entry) {
	if e.Position.Seq == 0 || !card.Tally.Has(e, card.Entity) {
		c.note(card, e)
	}
	card.count(e)
	kept := *e
	if e.Caller() != (event.Caller{}) { // it is hashes that only servers use, and would not deflate
		kept.After, kept.Fields = event.ID{}, e.Fields.WithCaller(event.Caller{})
	}
	tray := c.trays[card.Entity]
	c.trays[card.Entity] = kept.Append(tray)
	c.space.trays += len(c.trays[card.Entity]) - len(tray)
	c.changed(card.Entity, e)
	c.addToInventory(card.Entity, e)
}

func (card *Card) count(e *event.Entry) {
	if card.Met = true; e.Position.Seq != 0 && !card.Tally.Has(e, card.Entity) {
		card.Tally = card.Tally.With(census.TallyOf(card.Entity, []event.Entry{*e}))
	}
}

// Reread gives a chart that is owed whatever the engine holds of it, for when there is no server. It does that once,
// until the chart is next cut down.
func (c *Cache) Reread(entity event.Entity) {
	if _, done := c.again.entities[entity]; done || !c.Card(entity).Owed {
		return
	}
	if c.again.entities == nil {
		c.again.entities = map[event.Entity]bool{}
	}
	c.again.entities[entity] = true
	c.again.read = new(noProgress())
}

// Forget drops the record of having read slices that the engine no longer holds.
func (c *Cache) Forget(held event.Spans) {
	maps.DeleteFunc(c.read.Slices, func(_ string, span event.Span) bool { return !held.Overlaps(span) })
}

// leavesBare reports whether an answer lacks a record that may be filed bare, as one from a rebuilding server can.
func (c *Cache) leavesBare(answer phone.Chart) bool {
	sent := map[event.ID]bool{}
	for _, e := range answer.Entries {
		sent[e.ID] = e.Body != nil
	}
	return slices.ContainsFunc(c.History(answer.Entity), func(e event.Entry) bool { return e.Position.Seq != 0 && e.Body != nil && !sent[e.ID] })
}
