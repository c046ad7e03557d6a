package live

import (
	"slices"
	"time"

	"lifeboat/internal/core/relay/heard"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// A hub passes on the table of who has been heard as a server does. Each member is told of the phones that it asks
// about, and a phone that may be a relay itself is told of all.

// A peer's clock counts for this long after it was read.
const peersClockLasts = 2 * time.Minute

// tables is the phone's part in that.
type tables struct {
	relays   bool // it keeps watch over every phone
	partial  bool // it has followed a hub for only some phones
	powered  bool
	siteTime int64 // as of the last Step, in Unix milliseconds

	peersOrigin int64         // the site's time when View.clock read zero, by the peer whose clock is furthest on
	peersReadAt time.Duration // by View.clock

	leaving, left bool
}

// Relay has the phone keep watch over every phone, as a hub does and as one does that a server keeps told.
func (v *View) Relay() {
	if v.tables.relays {
		return
	}
	var watched []event.PhoneID
	if v.uplink != nil {
		watched = v.uplink.watch.phones
	}
	if v.tables.partial {
		v.unwatch(added(watched, v.cfg.Table.Everyone()))
	}
	v.tables.relays, v.tables.partial = true, false
}

// unwatch takes phones of which the table has not been kept told, unless it is kept told of all.
func (v *View) unwatch(phones []event.PhoneID) {
	if v.tables.relays {
		return
	}
	for _, phone := range phones {
		v.cfg.Table.Unwatch(phone)
	}
}

// added gives the phones of one list that an earlier one lacks.
func added(before, after []event.PhoneID) []event.PhoneID {
	before = slices.Sorted(slices.Values(before))
	return slices.DeleteFunc(slices.Clone(after), func(phone event.PhoneID) bool {
		_, found := slices.BinarySearch(before, phone)
		return found
	})
}

// keepWatch lets a powered phone's watch run on while nobody speaks.
func (v *View) keepWatch(s Situation) {
	v.tables.siteTime, v.tables.powered = s.SiteTime, s.Powered
	if s.Powered {
		v.Relay()
	}
	if s.Powered && v.serverless && (v.hub || v.uplink == nil) {
		v.cfg.Table.Watch()
	}
}

// keepWatchThrough takes a peer that has just spoken.
func (v *View) keepWatchThrough(p *peer) {
	if v.serverless && (v.follows(p) && p.table.Received() || v.hub && !v.tables.powered) {
		v.cfg.Table.Contact()
	}
}

func (v *View) follows(p *peer) bool { return p == v.uplink && !v.hub }

func (v *View) tablePeer(p *peer) heard.Peer {
	return heard.Peer{Phone: p.Phone, Followed: v.follows(p)}
}

func (v *View) onTable(p *peer, m *wire.Table) error {
	if p != v.uplink && !p.feed.started {
		return nil // it was sent under a subscription that has ended
	}
	t := &v.tables
	if origin := m.Clock - v.clock.Milliseconds(); origin >= t.peersOrigin || v.clock-t.peersReadAt > peersClockLasts {
		t.peersOrigin, t.peersReadAt = origin, v.clock
	}
	p.origin = m.Clock - v.time.Now.Milliseconds()
	t.partial = t.partial || !t.relays
	if v.hub && v.serverless && t.powered {
		v.cfg.Table.Watch()
	}
	err := v.cfg.Table.Merge(&p.table, v.tablePeer(p), m)
	v.noteProgress()
	return err
}

// LatestTime gives the later of the phone's own time and its peers'. A slow clock would end a doubt too soon.
func (v *View) LatestTime(own int64) int64 {
	if v.tables.peersReadAt == 0 {
		return own
	}
	return max(own, v.tables.peersOrigin+v.clock.Milliseconds())
}

// PeersTime gives the site's time as the peer whose clock is furthest on has it, or zero if the phone is in touch with none.
// Setting this phone's clock does not move it.
func (v *View) PeersTime() (latest int64) {
	for _, p := range v.peers {
		if p.origin != 0 && v.InTouch() {
			latest = max(latest, p.origin+v.time.Now.Milliseconds())
		}
	}
	return latest
}

// sendTables tells relays of any change at once. A member that is none is told only along with the answer to its Watch.
func (v *View) sendTables() {
	for _, p := range v.peers {
		toldAtOnce := p == v.uplink || v.hub && p.feed.started && !v.lapsed(p) && p.table.PeerRelays()
		if toldAtOnce && (p.toldVersion != v.cfg.Table.Version() || !p.table.Sent()) {
			v.sendTable(p)
		}
	}
}

// sendTableWithAnswer goes ahead of a batch.
func (v *View) sendTableWithAnswer(p *peer) {
	if p.feed.owesAnswer && !v.onServer && v.active() && (p == v.uplink || v.hub && p.feed.started) {
		v.sendTable(p)
	}
}

func (v *View) sendTable(p *peer) {
	table := v.cfg.Table
	p.toldVersion = table.Version()
	offer := heard.Offer{Self: v.cfg.Self, Phones: v.phonesToTell(p), Relays: v.tables.relays, Clock: v.tables.siteTime, Abridge: p != v.uplink && !p.feed.all}
	for _, m := range table.News(&p.table, v.tablePeer(p), offer) {
		v.count(&p.feed, entryBytes*len(m.Entries))
		v.cfg.Send(p.Link, m)
	}
}

func (v *View) phonesToTell(p *peer) []event.PhoneID {
	switch {
	case p == v.uplink && (!p.table.Received() || p.watch.read < p.watch.phonesAsked): // its hub most likely knows the rest
		return []event.PhoneID{v.cfg.Self}
	case v.tables.relays && (p.table.PeerRelays() || p == v.uplink):
		return v.cfg.Table.Everyone()
	case p == v.uplink:
		return append([]event.PhoneID{v.cfg.Self}, p.watch.phones...)
	}
	return append([]event.PhoneID{p.Phone}, p.feed.phones...)
}

// Leave has the phone make sure that its hub has its last row. It reports whether that is done, or cannot be.
func (v *View) Leave() (left bool) {
	v.tables.leaving = true
	return v.tables.left || !v.InTouch()
}

func (v *View) sayGoodbye() {
	switch up := v.uplink; {
	case !v.tables.leaving || !v.cfg.Table.Row(v.cfg.Self).PutAway:
	case up == nil:
		v.tables.left = true
	case v.author.done && !up.feed.owesHeard && !up.saidGoodbye:
		up.saidGoodbye = true
		v.cfg.Send(up.Link, &wire.Goodbye{})
	}
}

func (v *View) onGoodbye(p *peer) {
	if p.saidGoodbye {
		v.tables.left = true
	} else if !p.Dialled {
		v.cfg.Send(p.Link, &wire.Goodbye{})
	}
}
