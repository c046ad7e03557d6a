package mesh

import (
	"maps"
	"slices"
	"time"

	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
)

const (
	copiedWards = 2
	// An author goes on to this many copies, its own included. If a tenth of 180 phones are destroyed, three copies lose 851
	// writes in a million, and six lose two.
	wantedCopies = 6
	wantedWards  = 3
	// While air is short or its hub is busy, it asks for one more than a write needs, so that no one holder can hold it up. Once copies take
	// jammedLag, or while it has a server, it asks for no more than a write needs.
	firstCopies = event.SafeCopies + 1
	jammedLag   = time.Second
	// Holders that go off shift look lost. So that each change of shift does not copy the whole outage again, a write that
	// has had this many holders gets more only if those in reach would no longer make it copied.
	plentyOfHolders = 10
	// As an outage begins, phones try many hubs, and so many crews. Up to this many writes are offered again to the crew
	// that the phone has settled on, so that a server can get its whole backlog from there.
	mostStrays = 64
)

// copies is which of the phone's own writes each other enrolment holds.
type copies map[event.PhoneID]stretch.Ranges

func (c copies) add(holder event.PhoneID, ids stretch.Range) {
	c[holder] = c[holder].Union(stretch.Ranges{ids})
}

// vouched is the copies on the holders that are neither lost nor revoked.
func (m *Mesh) vouched() copies {
	held := copies{}
	for _, h := range m.author.tally.holdings {
		if _, trusted := m.member(h.Holder); trusted && !h.lost {
			held[h.Holder] = h.IDs
		}
	}
	return held
}

// spreadOver is the writes that are on so many phones, in so many wards or in all that the site has. The author counts too.
func (m *Mesh) spreadOver(held copies, phones, wards int) stretch.Ranges {
	enough := stretch.InAtLeast(phones-1, slices.Collect(maps.Values(held)))
	if wards = min(wards, m.site.wards); wards < 2 {
		return enough
	}
	byWard := map[string]stretch.Ranges{m.wardOf(m.self.Phone): enough}
	for holder, ids := range held {
		ward := m.wardOf(holder)
		byWard[ward] = byWard[ward].Union(ids)
	}
	delete(byWard, "") // a phone with no ward may be in any tent
	return enough.Intersect(stretch.InAtLeast(wards, slices.Collect(maps.Values(byWard))))
}

func (m *Mesh) copiedAmong(held copies) stretch.Ranges {
	return m.spreadOver(held, event.SafeCopies, copiedWards)
}

// A count is the last result of wellCopied, and what it went by. Every message from a peer asks for one, and few change it.
type count struct {
	held    copies
	records int // in the roster, which has the wards
	wanted  int
	well    stretch.Ranges
}

// wellCopied is the writes that need no more holders.
func (m *Mesh) wellCopied(held copies) stretch.Ranges {
	last := &m.author.count
	records, wanted := m.cfg.Roster.Length(), m.copiesWanted()
	if records != last.records || wanted != last.wanted || !maps.EqualFunc(held, last.held, slices.Equal) {
		*last = count{held: maps.Clone(held), records: records, wanted: wanted, well: m.countWellCopied(held, wanted)}
	}
	return last.well
}

// copiesWanted is how many copies of a write the air allows just now, the author's included.
func (m *Mesh) copiesWanted() int {
	switch {
	case m.mayAddCopies():
		return wantedCopies
	case !m.serverless(), m.jammed():
		return event.SafeCopies
	}
	return firstCopies
}

func (m *Mesh) countWellCopied(held copies, wanted int) stretch.Ranges {
	switch {
	case wanted == event.SafeCopies:
		return m.copiedAmong(held)
	case wanted < wantedCopies:
		return m.spreadOver(held, wanted, wantedWards)
	}
	well := m.spreadOver(held, wantedCopies, wantedWards)
	if len(m.author.tally.holdings) > crewSize {
		well = well.Minus(m.strays(well, held))
	}
	if len(m.author.tally.holdings) < plentyOfHolders {
		return well
	}
	var ever []stretch.Ranges
	for _, h := range m.author.tally.holdings {
		ever = append(ever, h.IDs)
	}
	return well.Union(stretch.InAtLeast(plentyOfHolders, ever).Intersect(m.copiedAmong(held)))
}

// strays is those of some writes that the phone's main holders lack, if they are few and none is new. If those lack a
// new one, the crew is changing, perhaps because the channel is full, and more copies would only fill it further.
func (m *Mesh) strays(writes stretch.Ranges, held copies) (strays stretch.Ranges) {
	for _, holder := range m.author.tally.holders()[:wantedCopies-1] {
		strays = strays.Union(writes.Minus(held[holder]))
	}
	if n := strays.Len(); n > mostStrays || 3*n > writes.Len() || len(strays.Intersect(m.newest(writes))) > 0 {
		return nil
	}
	return strays
}

// Copied names the phone's own writes that have been copied. It may include some that have since left the outbox.
func (m *Mesh) Copied() stretch.Ranges { return m.author.copied }

// Shared names the phone's own writes that some other phone holds, though too few do, or too few wards, to make them copied.
func (m *Mesh) Shared() (ids stretch.Ranges) {
	outbox, _ := m.cfg.Phone.Outbox()
	uncopied := outbox.Minus(m.author.copied)
	if len(uncopied) == 0 {
		return nil
	}
	for _, held := range m.vouched() {
		ids = ids.Union(held.Intersect(uncopied))
	}
	return ids
}

// newlyCopied is the writes that have become copied since it was last called.
func (m *Mesh) newlyCopied() (fresh stretch.Ranges) {
	a := &m.author
	outbox, _ := m.cfg.Phone.Outbox()
	a.tally.tend(m.cfg.Store, m.now, outbox)
	a.copied = a.copied.Intersect(outbox)
	fresh, a.announced = a.copied.Minus(a.announced), a.copied
	if !m.serverless() || len(fresh) > 0 || a.copied.Len() == outbox.Len() || len(m.links) == 0 {
		a.recall.idleSince = m.running
	} else if a.recall.offering { // that time does not count, but nor does an offer that full holders refuse start it again
		a.recall.idleSince += m.running - a.recall.lookedAt
	}
	a.recall.lookedAt, a.recall.offering = m.running, m.inFlight(liveLane) != nil
	switch {
	case !m.serverless():
		a.stuck, a.progressAt = false, m.running
	case len(fresh) > 0 || a.copied.Len() == outbox.Len() || !m.hasHub():
		a.progressAt = m.running
	case m.running-a.progressAt > stuckAfter && !slices.ContainsFunc(a.parcels, (*parcel).underWay):
		a.stuck = true
	}
	return fresh
}
