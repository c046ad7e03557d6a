package phone

import (
	"time"

	"lifeboat/internal/core/relay/mesh"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
)

// This file joins the phone to package mesh, which copies its writes to other phones when no server will make them safe soon.

// A server that has not answered a ping for this long, beyond what is usual on its link, may be gone. The phone starts to
// copy to its peers then, well before it would hang up.
const unservedAfter = time.Second

// A server that has proved itself is given this long to open a term. Every phone is dialling it then, and copies between
// phones would only slow that down.
const termWithin = 5 * time.Second

// Mesh is the phone's dealings with other phones. Its host reports their links to it, and then calls Drain.
func (p *Phone) Mesh() *mesh.Mesh { return p.mesh }

func (p *Phone) openMesh() {
	if o, held := p.outbox, p.runStore.Holdings().Index; o.released.Number > 0 && o.saved.newest.Seq == 0 && len(held) > 0 {
		last := held[len(held)-1].Last() // releases up to 0.6.0 stored no position
		o.saved = lastSaved{before: last, newest: last}
	}
	p.openTable()
	p.mesh = mesh.New(mesh.Config{
		Site: p.id.Site, Secret: p.id.Secret, Boot: p.outbox.next.Boot, Roster: p.roster, Store: p.store, Carried: p.carried,
		Phone: meshed{p}, History: meshed{p}, Table: p.heard, Random: p.cfg.Random, SyncPeriod: p.cfg.SyncPeriod, Spreading: spreading{meshed{p}},
	})
	p.outbox.topicsOf = p.mesh.View().TopicsOf
}

func (p *Phone) drainMesh(now clock.Now) {
	self, listed := p.roster.Member(p.outbox.next.Phone)
	revoked := self.Revoked || p.link != nil && p.link.revoked
	if p.served(now) && p.link.term != 0 { // a server that only shakes hands passes nothing on
		p.outbox.saved.expire(now.Mono+now.Skipped, p.link.heard+now.Skipped)
	}
	if p.served(now) {
		p.noteSettled(now)
	}
	p.tendTable(now)
	var copied stretch.Ranges
	p.out.Peers, copied = p.mesh.Drain(now, mesh.Situation{
		Served:   p.served(now),
		Joining:  p.joining(now),
		Routine:  p.served(now) && p.link.term != 0 && !p.link.news.Rebuilding,
		Stalled:  p.stalledWrites(now),
		InRound:  p.inRound(),
		SiteTime: p.SiteTime(now),
		Halted:   !listed || revoked || p.id.Token != nil || p.id.retired || p.durability.noRoom,
	})
	for id := range copied.All() {
		if w := p.outbox.byID[id]; w != nil && (w.state == event.Local || w.state == event.Stamped) {
			p.out.Notices = append(p.out.Notices, Notice{ID: id, State: event.Copied})
		}
	}
}

// served reports whether a server is taking the phone's writes, or is just about to.
func (p *Phone) served(now clock.Now) bool {
	switch l := p.link; {
	case l == nil || l.server == nil:
		return false
	case l.term == 0:
		return now.Mono-l.began < termWithin
	default:
		return l.pinged == 0 || now.Mono-l.pinged < unservedAfter+l.slack()/2
	}
}

// joining reports whether a server's slow answers are more likely a crowd than its death. If the live view started again
// at each of those, it would keep the channel full, and the answers slow.
func (p *Phone) joining(now clock.Now) bool {
	const crowdedPerPhone = 200 * time.Millisecond
	l := p.link
	return l != nil && l.server != nil && (l.news.Rebuilding || now.Mono-l.began < min(crowdedPerPhone*time.Duration(p.mesh.Phones()), time.Minute))
}

// reportListening tells the server that the phone could be a hub, whenever there is news of that.
func (p *Phone) reportListening() {
	l := p.link
	news := wire.Listening{Self: p.mesh.Self(), Reached: p.mesh.Reached()}
	if l.term == 0 || len(news.Self.Addresses)+len(l.listening.Self.Addresses) == 0 {
		return
	}
	if !news.Self.Equal(l.listening.Self) || news.Reached != l.listening.Reached {
		l.listening = news
		p.send(&news)
	}
}

// meshed is the phone as its mesh sees it.
type meshed struct{ p *Phone }

// Outbox has the writes that are held for review too, since the server that holds them may be gone.
func (m meshed) Outbox() (all, large stretch.Ranges) {
	all, large = m.p.outbox.ids, m.p.outbox.largeIDs
	if held, largeHeld := m.p.heldIDs(); len(held) > 0 {
		return all.Union(held), large.Union(largeHeld)
	}
	return all, large
}

func (m meshed) OwnWrite(id event.ID) (event.Event, bool) {
	return m.p.outbox.eventOf(id)
}

func (m meshed) CarryLimit() int64 { return m.p.carryLimit() }

// WasKeeper reports whether the phone was being sent new writes to keep when it last heard from a server. It may then
// have that server's last stamps, which the next one needs early.
func (p *Phone) WasKeeper() bool { return p.keptAt > 0 && p.fenceHeard-p.keptAt < time.Second }

// ServerAnswers tells the phone that something has answered at a server's address. A host that learns of that before
// the link is open calls it then, so that the phone's copying makes way for the handshakes.
func (p *Phone) ServerAnswers(now clock.Now) { p.mesh.ServerAnswers(now) }
