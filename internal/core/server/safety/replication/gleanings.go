package replication

import (
	"lifeboat/internal/core/server/air/delivery"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
)

const (
	// MostDuties is how many stretches a phone's duty may have for it to be sent more gleanings. Each takes about 12 bytes
	// of its reports, which must stay far below wire.MaxMessage.
	MostDuties = 1 << 14
	// gleaningsAtOnce is the most runs in one delivery. A browser checks each seal while its user waits.
	gleaningsAtOnce = 256
)

// gleanings is the part of a set that only a snapshot had, in too many stretches to be made into pages.
func (r *Replicator) gleanings(set event.Spans) event.Spans {
	var all []event.Span
	for _, page := range set.Intersect(r.history.Roster.OnceWrittenOff()).Pages() {
		all = append(all, r.history.Gleanings(page)...)
	}
	return set.Intersect(event.SpansOf(all...))
}

// offerGleanings gives each idle keeper one delivery of those that are short of copies, as they are stored.
func (m *Recopier) offerGleanings(copies *Placement, mending Mending) {
	r := m.replicator
	for c, want := range copies.offers(m.gleaned, r.keepersFor(m.gleaned, false)) {
		h := c.Client
		k := r.keepers.Of(c)
		if len(k.recopies) > 0 || !r.lanes.Idle(c, delivery.Bulk) {
			continue
		}
		lacked := want.Minus(r.clients.Kept(h, want)).Minus(c.Released)
		items := r.storedRuns(lacked, min(gleaningsAtOnce, MostDuties-len(h.Duty)), min(roomForScraps(h, mending), RecopyBytes))
		if len(items) == 0 {
			continue
		}
		r.sendStored(c, items)
		h.Space.Free -= runstore.Bytes(items)
		k.recopies = runstore.Sum(items).Whole
		copies.add(h, k.recopies)
	}
}

// storedRuns is the first of the whole runs that have some positions, as far as they fit in a number and some room.
func (r *Replicator) storedRuns(set event.Spans, most int, room int64) (items []runstore.Item) {
	for _, page := range set.Pages() {
		for _, it := range r.history.Runs.InPage(page) {
			if len(items) >= most {
				return items
			}
			if r.history.IsGleaned(it) && set.Overlaps(it.Span) && int64(it.Size) <= room && r.checkable([]runstore.Item{it}) {
				items = append(items, it)
				room -= int64(it.Size)
			}
		}
	}
	return items
}
