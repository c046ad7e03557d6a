package chartcache

import (
	"maps"
	"slices"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/format/census"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
)

// This file has the records that colleagues posted while there was no server. They are filed and stored like the phone's
// own unstamped writes, so they stay on their charts through a restart and a rebuild. A stamped copy takes one's place.

// FilePost files a colleague's write, unless it is here already. Where ours is true of an entity, that is followed in full.
func (c *Cache) FilePost(e event.Event, now int64, ours func(e *event.Entry, entity int) bool) (filed bool) {
	entry := &event.Entry{Event: e, Counts: make([]uint32, len(e.Entities))}
	followed := make([]bool, len(e.Entities))
	for i, entity := range e.Entities {
		followed[i] = record.Folded(entity) && (isUnit(entity) || ours(entry, i))
	}
	if filed = c.filePost(e, now, followed); filed {
		c.storeArrival(arrival{Event: e.Append(nil), Post: true, Ours: followed})
	}
	return filed
}

func (c *Cache) filePost(e event.Event, now int64, followed []bool) (filed bool) {
	entry := &event.Entry{Event: e, Counts: make([]uint32, len(e.Entities))}
	for i, entity := range e.Entities {
		if !record.Folded(entity) || c.idsOn(entity)[e.ID] {
			continue
		}
		// A post can come days after it was written, and must not keep a patient who has left on the phone for longer.
		card := c.card(entity, max(c.Card(entity).Used, min(e.Time, now)))
		if begins(e.Kind) && card.Vouched.Term == 0 && (!card.Met || c.hasOnlyPosts(card)) {
			card.Vouched = c.listedThrough()
		}
		c.noteUnheardOfUnit(card)
		if followed[i] {
			card.deepen(Full)
		} else {
			card.deepen(Brief)
		}
		card.noteAmendment(&e)
		if c.read.Posted == nil {
			c.read.Posted = map[event.Entity]bool{}
		}
		c.read.Posted[entity], filed = true, true
		c.file(card, entry)
	}
	return filed
}

// hasOnlyPosts reports whether all that has been met of a chart is unstamped. Posts need not come in order.
func (c *Cache) hasOnlyPosts(card *Card) bool {
	return c.read.Posted[card.Entity] && !card.Owed && len(card.Tally.Held)+len(card.Tally.Holes) == 0
}

// Posted lists the charts that may have colleagues' records with no stamp.
func (c *Cache) Posted() []event.Entity { return slices.Collect(maps.Keys(c.read.Posted)) }

// HasPosts reports whether a chart is among those.
func (c *Cache) HasPosts(entity event.Entity) bool { return c.read.Posted[entity] }

// NoteOwnPost records that one of the phone's own writes was filed as a post.
func (c *Cache) NoteOwnPost(id event.ID) {
	c.read.OwnPosts = c.read.OwnPosts.Union(stretch.RangesOf(stretch.Only(id)))
}

// IsPost reports whether an unstamped record came from another phone, and not from the outbox of this one.
func (c *Cache) IsPost(id event.ID, self event.PhoneID) bool {
	return id.Phone != self || c.read.OwnPosts.Has(id)
}

// Unstamped names a chart's posts that have no stamp here.
func (c *Cache) Unstamped(entity event.Entity, self event.PhoneID) (ids []event.ID) {
	for _, e := range c.stamps(entity) {
		if e.Position.Seq == 0 && c.IsPost(e.ID, self) {
			ids = append(ids, e.ID)
		}
	}
	if _, readable := c.decoded.charts[entity]; readable && len(ids) == 0 {
		delete(c.read.Posted, entity)
	}
	return ids
}

// DropUnstamped takes some records off a chart, if they still have no stamp.
func (c *Cache) DropUnstamped(entity event.Entity, drop func(event.ID) bool) {
	var canonical []byte
	dropped := false
	for _, e := range c.stamps(entity) {
		if e.Position.Seq == 0 && drop(e.ID) {
			dropped = true
		} else {
			canonical = e.Append(canonical)
		}
	}
	if _, readable := c.decoded.charts[entity]; readable && dropped {
		c.put(c.cards[entity], [][]byte{pack.Deflate(canonical)})
		c.forgetRead(entity)
		c.cards[entity].covered = census.Tally{} // it may have rested on those
		_, listed := c.list.Find(entity)
		if card := c.cards[entity]; canonical == nil && (!card.Owed || !listed) { // all that its card says came from those
			c.unname(card)
			card.Ward = ""
		}
		c.changed(entity, nil)
	}
}

// Reaches reports whether every chart that is not behind has its entries at a position, and all before it.
// Only a list says where a term ended, so no position of a later term than the list's is reached.
func (c *Cache) Reaches(at event.Position) bool {
	span := at.Span()
	switch listed := c.listedThrough(); {
	case max(listed.Term, c.list.Header.Edition.Term) < at.Term:
		return at.Seq == 0
	case listed.Term < at.Term:
		span.From = 1
	case listed.Before(at):
		span.From = listed.Seq + 1
	}
	return at.Seq == 0 || c.list.Header.Held.Union(c.read.Held.Whole).Covers(span)
}

// Unreached is the positions that the cache must read before it Reaches one. It is empty too if no reading would be enough.
func (c *Cache) Unreached(at event.Position) event.Spans {
	if listed := c.listedThrough(); c.asOf == 0 || max(listed.Term, c.list.Header.Edition.Term) < at.Term || !listed.Before(at) {
		return nil
	}
	return after(event.Spans{at.Span()}.FromStart(), c.listedThrough()).Minus(c.read.Held.Whole)
}

// PatientsInUse lists the patients on the server's list, and those who may have come since it was made.
func (c *Cache) PatientsInUse() (patients []event.Entity) {
	for _, line := range c.list.Lines {
		patients = append(patients, line.Entity)
	}
	for entity, card := range c.cards {
		if card.Depth == Unfollowed || card.Ward == "" && !c.read.Posted[entity] {
			continue
		}
		if _, listed := c.list.Find(entity); !listed && !c.Finished(entity) {
			patients = append(patients, entity)
		}
	}
	return slices.DeleteFunc(patients, func(e event.Entity) bool { return record.TypeOf(e) != record.PatientType })
}

// Left lists the patients who are in no ward, and whose charts are still kept in full.
func (c *Cache) Left() (patients []event.Entity) {
	for entity, card := range c.cards {
		if card.Depth == Full && card.Ward == "" && record.TypeOf(entity) == record.PatientType {
			patients = append(patients, entity)
		}
	}
	return patients
}

// UnstampedWards gives the wards that a chart's unstamped registrations and moves name.
func (c *Cache) UnstampedWards(entity event.Entity) (wards []string) {
	stamps := c.stamps(entity)
	for i := len(stamps) - 1; i >= 0 && stamps[i].Position.Seq == 0; i-- {
		if kind := record.KindOf(stamps[i].Kind); kind != record.KindRegister && kind != record.KindMove {
			continue
		}
		if ward := stays.PlaceOf(record.NewRecord(&stamps[i])).Ward; ward != "" {
			wards = append(wards, ward)
		}
	}
	return wards
}
