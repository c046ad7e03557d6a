package sim

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/relay/stretchstore"
	"lifeboat/internal/format/codec"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/harness/sim/check"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
)

// This file tells the record what phones carry for each other, and checks that they are let off it in the end.

const carriedKeys = "w"

var (
	dropCarriedKind = wire.Encode(&wire.DropCarried{})[0]
	convertKind     = wire.Encode(&wire.Convert{})[0]
	takenKind       = wire.Encode(&wire.Taken{})[0]
)

// accountCarried brings the record up to date with the stretches that are durable. Those that are new come first, since
// they may replace those that have gone.
func (d *disk) accountCarried() {
	d.carriedChanged = false
	present := map[string]bool{}
	for _, key := range slices.Sorted(maps.Keys(d.List())) {
		var s stretch.Stretch
		if !strings.HasPrefix(key, carriedKeys) || pack.Load(d.Store, key, &s) != nil {
			continue
		}
		present[key] = true
		if d.truth.Carries(key) {
			continue
		}
		if s.Locked != nil {
			d.world.reach(CarriedLocked)
			s = must(s.Unlock(d.world.everyHandoverKey()...))
		}
		d.truth.Carry(key, must(s.Unpack()).Events, stretchstore.IsSpreadKey(key))
	}
	d.truth.CarriesOnly(present)
}

// convertedOn counts the entries in the runs that a phone has made from outlines. Only those are squeezed.
func convertedOn(p *phone.Phone) (entries int) {
	for _, it := range p.RunStore().Items() {
		if r, err := p.RunStore().Read(it); err == nil && len(codec.Expand(r.Data[0])) != len(r.Data[0]) {
			entries += it.Span.Len()
		}
	}
	return entries
}

// noteRelease tells the record when a retiring holder is let off the writes that wait for review.
func (c *client) noteRelease(data []byte) {
	if data[0] == dropCarriedKind && c.engine.Status().Self.Retiring {
		released := must(wire.Decode(data)).(*wire.DropCarried).IDs
		for id := range released.All() {
			if underReview(c.link.leader.core.Roster(), id.Phone) {
				c.disk.truth.LeavesToReview(id)
			}
		}
	}
}

func underReview(known *roster.Roster, author event.PhoneID) bool {
	member, listed := known.Member(author)
	_, disowned := known.Disowned(author)
	return member.Revoked || !listed && disowned
}

// wardsOf is the wards by a phone's own roster: that of each enrolment, and how many the site has.
func wardsOf(known *roster.Roster) (wards check.Wards) {
	wards.Of = map[event.PhoneID]string{}
	inUse := map[string]bool{}
	for _, m := range known.Members() {
		if m.Line == m.Phone {
			wards.Of[m.Phone] = stays.WardKey(m.Ward)
		}
		if !m.Revoked && !m.WrittenOff && !m.Retiring {
			inUse[stays.WardKey(m.Ward)] = true
		}
	}
	wards.InUse = len(inUse)
	return wards
}

// holdersReleased checks a site at rest. A holder may keep only what waits for review, and the server must have that.
// It looks at first copies, or at spread ones, which stay until a sync.
func (w *World) holdersReleased(spread bool) error {
	chief, err := w.operate()
	if err != nil || w.noCustody && w.choosy { // nothing makes such phones keep a copy, so a write may never be safe
		return err
	}
	if chief.committed().Status().FromHolders > 0 {
		w.reach(CameFromHolder)
	}
	var reviewed stretch.Ranges
	for _, e := range chief.core.ForReview() {
		reviewed.Add(e.ID)
	}
	for _, d := range w.members(chief) {
		for _, it := range d.app.engine.Carried().Items() {
			if it.Spread != spread {
				continue
			}
			if !reviewed.Overlaps(it.IDs) {
				return fmt.Errorf("%w: %s still carries %v", check.ErrWaited, d.name, it.IDs)
			}
			for id := range (stretch.Ranges{it.IDs}).Minus(reviewed).All() {
				if !chief.core.Has(id) {
					return fmt.Errorf("%w: %s carries %s, which is neither in the history nor under review", check.ErrLost, d.name, id)
				}
			}
		}
	}
	return nil
}
