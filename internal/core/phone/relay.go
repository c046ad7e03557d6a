package phone

import (
	"slices"

	"lifeboat/internal/core/relay/heard"
	"lifeboat/internal/core/relay/live"
	"lifeboat/internal/format/post"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/model/silence"
)

// This file is the phone's side of a server that is its relay. Package live has the same for a hub.

// confirmsKept is how many of its own Confirms a link remembers. A form has one at a time.
const confirmsKept = 8

// relayLink is what one connection has said of the table and of Confirms, in one term.
type relayLink struct {
	table       heard.Exchange
	toldVersion int
	confirms    []*confirming
	saidGoodbye bool
	left        bool // the server has answered that
}

type confirming struct {
	nonce uint64
	heard.Confirmation
}

// Heard is the phone's table of who has been heard, as of now.
func (p *Phone) Heard(now clock.Now) *heard.Table {
	p.heard.Advance(now)
	return p.heard
}

// lastNamed is the phones that a server last named as silent, of which the table has no row.
type lastNamed struct {
	term   event.Term
	phones []event.PhoneID
}

// RecallSilences takes those that the server of some term named, so that no later relay excuses them by an older row.
func (p *Phone) RecallSilences(now clock.Now, term event.Term, silences []silence.Silence) {
	p.lastNamed = lastNamed{term: term}
	for _, s := range silences {
		if s.Phone != p.outbox.next.Phone && p.Heard(now).Recall(s, p.SiteTime(now)) {
			p.lastNamed.phones = append(p.lastNamed.phones, s.Phone)
		}
	}
	if p.link != nil && p.link.term != term {
		p.link.relay.toldVersion = 0
	}
}

func (p *Phone) openTable() {
	p.heard = heard.New(p.id.Site, p.roster)
	_ = pack.Load(p.store, rowKey, &p.presence.row)                // without it, a relay says which number comes next
	for _, key := range []string{"pvisitors", "pvisitors-words"} { // release 0.8.0 stored these
		if _, err := p.store.Get(key); err == nil {
			p.store.Delete(key)
		}
	}
}

// tendTable comes before anything is sent. Only a powered phone stores its table: the watch of any other ends with its boot.
func (p *Phone) tendTable(now clock.Now) {
	p.heard.Advance(now)
	p.heard.Load(p.store)
	if p.served(now) && p.link.relay.table.PeerRelays() {
		p.heard.Contact()
		p.mesh.View().Relay()
	}
	p.signRow()
	if p.mesh.Self().Powered && !p.id.retired && !p.durability.noRoom {
		p.heard.Save(p.store)
	}
}

// exchangeTables gives the server the phone's row. One that the server keeps told also gives it whatever else it lacks.
func (p *Phone) exchangeTables(now clock.Now) {
	l, self := &p.link.relay, p.outbox.next.Phone
	if p.signRow(); p.link.term != 0 && p.presence.row.Number != 0 && (l.toldVersion != p.heard.Version() || !l.table.Sent()) {
		offer := heard.Offer{Self: self, Phones: []event.PhoneID{self}, Clock: p.SiteTime(now)}
		if p.lastNamed.term != p.link.term {
			offer.Phones = append(offer.Phones, p.lastNamed.phones...)
		}
		if l.table.PeerRelays() {
			offer.Phones, offer.Relays = p.heard.Everyone(), true
		}
		for _, m := range p.heard.News(&l.table, heard.Peer{Followed: true}, offer) {
			p.send(m)
		}
		l.toldVersion = p.heard.Version()
	}
	if p.presence.leaving && !l.saidGoodbye {
		l.saidGoodbye = true
		p.send(&wire.Goodbye{})
	}
}

func (p *Phone) fromRelay(now clock.Now, m wire.Message) error {
	l := &p.link.relay
	switch m := m.(type) {
	case *wire.Table:
		if l.toldVersion = 0; m.Relays {
			p.mesh.View().Relay() // before the entries that it vouches for
		}
		return p.Heard(now).Merge(&l.table, heard.Peer{Followed: m.Relays}, m)
	case *wire.Calls:
		if p.link.echo.asked = true; len(m.Calls) > 0 {
			p.send(m.Answer(p.answerCall))
		}
	case *wire.Confirmed:
		if c := l.confirming(m.Nonce); c != nil {
			c.Relayed, c.Awaited, c.Through, c.Answers = true, m.Awaited, m.Through, append(c.Answers, m.Answers...)
		}
	case *wire.Goodbye:
		l.left = l.saidGoodbye
	}
	return nil
}

// exchangePosts comes last in a Drain, so that a post shares a turn on the air with its write, and never goes ahead of it.
func (p *Phone) exchangePosts(now clock.Now) {
	if l := p.link; l.term != 0 && !l.revoked && p.mirror == nil {
		shown := !p.presence.hidden && !p.presence.screenOff && p.self().Role.Reads()
		p.mesh.ViewAt(now).StepServer(live.WithServer{Send: p.send, Shown: shown, SiteTime: p.SiteTime(now)})
	}
}

// onPosts reports whether a message was the live view's. That shows nothing of the server's disk, so it puts off no ping.
func (p *Phone) onPosts(now clock.Now, m wire.Message) bool {
	switch m.(type) {
	case *wire.Posts, *wire.NextPosts:
		if err := p.mesh.ViewAt(now).FromServer(m); err != nil {
			p.hangUp(err)
		}
		return true
	}
	return false
}

// answerCall lists only the writes that have no stamp, since the server speaks for the rest. With none to list, the
// answer is empty: the link shows the server who sent it, and the asker takes the server's word.
func (p *Phone) answerCall(call wire.Call) (answer post.Answer) {
	if listed := p.mesh.View().WritesOn(call.Topics, p.outbox.local()); len(listed) > 0 {
		answer = post.Answer{Phone: p.outbox.next.Phone, Listed: listed}
	}
	return answer
}

// local names the writes that no server has answered for.
func (o *outbox) local() (ids stretch.Ranges) {
	if local, _, _ := o.writes.counts(); local > 0 {
		for id := range o.ids.All() {
			if o.isLocal(id) {
				ids.Add(id)
			}
		}
	}
	return ids
}

func (l *relayLink) confirming(nonce uint64) *confirming {
	if i := slices.IndexFunc(l.confirms, func(c *confirming) bool { return c.nonce == nonce }); i >= 0 {
		return l.confirms[i]
	}
	return nil
}

// Confirm asks the phone's relay, a server or a hub, for all that is known of some charts. It is called with the same
// message until the form is content, and gives how far that has got. If the relay changes meanwhile, the new one is asked.
func (p *Phone) Confirm(now clock.Now, m *wire.Confirm) heard.Confirmation {
	if p.link == nil || !p.link.welcomed || p.link.term == 0 {
		return p.mesh.ViewAt(now).Confirm(m)
	}
	l := &p.link.relay
	c := l.confirming(m.Nonce)
	if c == nil {
		c = &confirming{nonce: m.Nonce, Confirmation: heard.Confirmation{InReach: true, ByServer: true}}
		l.confirms = append(l.confirms[max(len(l.confirms)+1-confirmsKept, 0):], c)
		p.send(m)
	}
	return c.Confirmation
}
