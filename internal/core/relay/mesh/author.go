package mesh

import (
	"slices"
	"time"

	"lifeboat/internal/format/stretch"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
)

// LargeBody is the size from which a write, such as a photo, travels apart so that it delays no other.
const LargeBody = 8 << 10

const (
	// Staff may be watching the newest few writes, so those go ahead of any backlog.
	liveWrites = 32
	liveBytes  = 6 << 10
	// A holder takes a parcel whole or not at all, so even a backlog's are small beside the room of a phone with a low budget.
	bulkBytes = 64 << 10
)

// A lane is one kind of an author's traffic. Each has one parcel under way at most. Further writes wait for it, and then go
// together. So a full channel makes parcels larger and fewer.
type lane int

const (
	liveLane lane = iota
	backlogLane
	largeLane
	recallLane // what holders say that they have already
)

func (l lane) parcelBytes() int {
	if l == liveLane {
		return liveBytes
	}
	return bulkBytes
}

// author is the phone's part in getting its own writes copied.
type author struct {
	tally      tally
	count      count
	recall     recall
	parcels    []*parcel // the oldest first
	lastParcel uint32
	// tip is the end of the newest chain. The next write goes on from it, so that holders can join the two.
	tip struct {
		ids  stretch.Range
		head event.Hash
	}

	shortAt time.Duration // when air was last short, or the phone had a server

	stalled           stretch.Ranges // those that are to be copied although the phone has a server
	copied, announced stretch.Ranges
	progressAt        time.Duration // by Mesh.running, when a write last became copied, or none was waiting
	stuck             bool          // at some time in this outage, the crews in reach were not enough
}

// offer sends each write that is short of copies to holders that lack it.
func (m *Mesh) offer() {
	m.forgetOldParcels()
	if !m.airToSpare() || !m.serverless() {
		m.author.shortAt = m.now
	}
	outbox, large := m.cfg.Phone.Outbox()
	if !m.serverless() {
		outbox = outbox.Intersect(m.author.stalled)
		large = nil
	}
	if len(outbox) == 0 || len(m.links) == 0 {
		return
	}
	held := m.vouched()
	for _, p := range m.author.parcels {
		for _, holder := range slices.Concat(p.waiting, p.ready) {
			held.add(holder, p.ids)
		}
	}
	short := outbox.Minus(m.wellCopied(held))
	if len(short) == 0 {
		return
	}
	small := outbox.Minus(large)
	live := small.Intersect(m.newest(outbox)).Minus(m.author.copied)
	routes := m.routes()
	for _, l := range routes {
		if m.outrun(l) {
			continue
		}
		for i, writes := range []stretch.Ranges{liveLane: live, backlogLane: small.Minus(live), largeLane: large} {
			writes = writes.Intersect(short)
			m.fillLane(l, lane(i), writes.Minus(m.author.copied), held)
			if m.mayAddCopies() {
				m.fillLane(l, lane(i), writes, held)
			}
		}
	}
	if len(routes) > 0 && m.serverless() {
		m.recallCopies(routes[0], outbox.Minus(m.author.copied))
	}
}

// newest is the ids of this boot's last few writes.
func (m *Mesh) newest(outbox stretch.Ranges) stretch.Ranges {
	for _, r := range slices.Backward(outbox) {
		if r.Boot == m.cfg.Boot {
			r.From = r.To - min(r.To, liveWrites) + 1
			return stretch.Ranges{r}
		}
	}
	return nil
}

// fillLane sends parcels of some writes through a hub, while the lane has room. It adds the copies that they should make to held.
func (m *Mesh) fillLane(l *link, lane lane, writes stretch.Ranges, held copies) {
	for len(writes) > 0 && m.hasRoom(lane) {
		crew := m.usableCrew(l.route, lane)
		if _, by := m.firstLacked(l.route, lane, writes, crew, held); by == nil { // as is usual, and far cheaper than counting copies
			return
		}
		ids, by := m.firstLacked(l.route, lane, writes.Minus(m.wellCopied(held)), crew, held)
		if by == nil {
			return
		}
		events := m.read(ids, lane.parcelBytes())
		if len(events) == 0 { // the disk cannot give that one just now
			writes = writes.Minus(stretch.Ranges{stretch.Only(ids.At(ids.From))})
			continue
		}
		if events = by.allowed(m.now, events); len(events) == 0 {
			continue
		}
		p := m.newParcel(l, lane, events)
		for _, holder := range crew {
			mayFit := len(l.route.refusalOf(holder, lane).allowed(m.now, events)) == len(events)
			if mayFit && !held[holder].Covers(p.ids) && !m.wellCopied(held).Covers(p.ids) {
				held.add(holder, p.ids)
				p.ready = append(p.ready, holder)
			}
		}
		if lane == liveLane && len(p.data) <= wire.MaxPart && len(p.ready) > 0 {
			p.posts = m.view.PostWith(l.viewRoute().Link, events)
		}
		m.sendPart(p)
	}
}

func (m *Mesh) hasRoom(lane lane) bool { return m.inFlight(lane) == nil }

// inFlight is the parcel that a lane is waiting for, or nil. A live one that has been copied holds up no other.
func (m *Mesh) inFlight(lane lane) *parcel {
	for _, p := range m.author.parcels {
		if p.lane == lane && p.underWay() && (lane != liveLane || !m.author.copied.Covers(p.ids)) {
			return p
		}
	}
	return nil
}

func (m *Mesh) usableCrew(r *route, lane lane) []event.PhoneID {
	return slices.DeleteFunc(slices.Clone(r.crew), func(holder event.PhoneID) bool {
		_, trusted := m.member(holder)
		return !trusted || holder == m.self.Phone || r.refusalOf(holder, lane).shunned(m.now)
	})
}

// inOrderOfUse has a crew's own hub first, since its copy takes no more air. Wi-Fi gives each connection an equal turn, so
// one that carried most of the first copies would fall behind on a full channel. Hence authors begin at different places
// among the rest, and leave the next hub for last: its link carries every post too.
func (m *Mesh) inOrderOfUse(crew *wire.Crew, hub event.PhoneID) []event.PhoneID {
	var own, plain, hubs []event.PhoneID
	usual := min(len(crew.Holders), wantedCopies-1) // the last is for an author who is one of those
	for _, holder := range crew.Holders[:usual] {
		switch {
		case holder == hub:
			own = append(own, holder)
		case len(crew.Hubs) > 1 && crew.Hubs[1].Phone == holder:
			hubs = append(hubs, holder)
		default:
			plain = append(plain, holder)
		}
	}
	start := int(uint32(m.self.Phone)>>8) % max(len(plain), 1)
	return slices.Concat(own, plain[start:], plain[:start], hubs, crew.Holders[usual:])
}

// firstLacked finds some of the writes that one of a crew lacks and may be offered, with what that holder has refused so
// far. That is nil if there are none.
func (m *Mesh) firstLacked(r *route, lane lane, writes stretch.Ranges, crew []event.PhoneID, held copies) (stretch.Range, *refusal) {
	for _, holder := range crew {
		by := r.refusalOf(holder, lane)
		if lacked := by.sift(m.now, writes.Minus(held[holder])); len(lacked) > 0 {
			return lacked[0], by
		}
	}
	return stretch.Range{}, nil
}

// read gives as many of the first writes of a range as it takes to fill so many bytes.
func (m *Mesh) read(ids stretch.Range, room int) (events []event.Event) {
	for counter := ids.From; counter <= ids.To && room > 0 && len(events) < stretch.MaxWrites; counter++ {
		e, ok := m.cfg.Phone.OwnWrite(ids.At(counter))
		if !ok {
			break
		}
		events = append(events, e)
		room -= len(e.Append(nil))
	}
	return events
}

func (m *Mesh) newParcel(l *link, lane lane, events []event.Event) *parcel {
	a := &m.author
	var previous event.Hash
	if a.tip.ids.Precedes(stretch.Only(events[0].ID)) {
		previous = a.tip.head
	}
	chain := stretch.Sign(m.cfg.Site, m.cfg.Secret, previous, events)
	if ids := chain.IDs(); ids.Boot == m.cfg.Boot && ids.To > a.tip.ids.To {
		a.tip.ids, a.tip.head = ids, chain.Head
	}
	a.lastParcel++
	p := &parcel{number: a.lastParcel, via: l, lane: lane, ids: chain.IDs(), head: chain.Head, bodyBytes: chain.BodyBytes(), data: pack.Encode(chain.Pack())}
	a.parcels = append(a.parcels, p)
	return p
}
