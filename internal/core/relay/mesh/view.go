package mesh

import (
	"slices"
	"time"

	"lifeboat/internal/core/relay/live"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

// This file lends the mesh's links to package live.

const (
	// A phone subscribes between one and two times this long, for each phone of the site, after it has lost its server.
	// It waits far less if it has had no handshake to make, and the channel is clear.
	viewWaitPerPhone = 20 * time.Millisecond
	// When it loses its hub, it waits for up to this long for each.
	staggerPerPhone = 30 * time.Millisecond
)

// View is the phone's live view of what its colleagues write.
func (m *Mesh) View() *live.View { return m.view }

// ViewAt is View for a caller that asks how long ago things were. The phone may have slept since its last input.
func (m *Mesh) ViewAt(now clock.Now) *live.View {
	m.advance(now)
	return m.view
}

func (m *Mesh) openView() {
	m.view = live.New(live.Config{
		Site: m.cfg.Site, Secret: m.cfg.Secret, Self: m.self.Phone, Boot: m.cfg.Boot, Phone: m.cfg.Phone, Table: m.cfg.Table,
		KeyOf: func(phone event.PhoneID) (trust.Key, bool) {
			member, trusted := m.member(phone)
			return member.Key, trusted && member.Role.Writes()
		},
		Send: func(number live.Link, message wire.Message) {
			l := m.find(Link(number))
			m.shareRoster(l)
			m.send(l, message)
			if watch, ok := message.(*wire.Watch); ok && watch.Number != 0 && l.route != nil {
				l.route.await(m.running + m.turnToAnswer(watch))
			}
		},
	})
}

// turnToAnswer is how long a hub may rightly keep a Watch waiting, before it is worth a probe. All its members start together.
func (m *Mesh) turnToAnswer(w *wire.Watch) time.Duration {
	switch {
	case !m.inCrowd() || !w.Start && (w.Hurry || w.All):
		return 0
	case !w.Start:
		return live.LongestTurn
	}
	return m.spread(m.perPhone(queuePerPhone))
}

func (l *link) viewRoute() live.Route {
	return live.Route{Link: live.Link(l.number), Phone: l.peer, Dialled: l.dialled}
}

func (m *Mesh) stepView(siteTime int64) {
	s := live.Situation{
		SiteTime: siteTime, Powered: m.self.Powered && len(m.self.Addresses) > 0,
		Serverless: m.serverless() && m.now-m.joinedAt >= aloneAfter, Lag: m.viewLag(), Congested: m.congested() || m.jammed(), ShortOfAir: !m.airToSpare(),
		IsMember:   func(phone event.PhoneID) bool { return m.hub.memberOf(phone) != nil },
		SameDevice: m.sameDevice,
		Stagger:    m.spread(m.perPhone(staggerPerPhone)),
		Standby:    len(m.hub.members) > 1+min(m.site.phones/4, crowdSize), // one member is the phone itself
		Members:    len(m.hub.members),
		Busy:       m.hub.air.busy(m.running),
		Rush:       m.inRush(),
		Offering:   m.aboutToOffer(),
	}
	byRank := func(a, b *link) int { return a.route.hub.Compare(b.route.hub) }
	for _, l := range slices.SortedStableFunc(slices.Values(m.routes()), byRank) {
		if l.twin == nil {
			s.Routes = append(s.Routes, l.viewRoute())
		}
	}
	m.view.Step(s)
	m.stepMissed(s.Rush || s.Congested || !m.view.HasAirToSpare())
}

// sameDevice goes by where the phone at the end of each link says that it listens.
func (m *Mesh) sameDevice(hub, member live.Link) bool {
	r, s := m.find(Link(hub)).route, m.find(Link(member)).seat
	return s == nil || !r.answered || slices.Equal(r.hub.Addresses, s.self.Addresses)
}

func (m *Mesh) sinceServed() time.Duration { return m.now - max(m.servedAt, m.joinedAt) }

// inRush reports whether the phone should wait to subscribe, since it has only just lost its server. A subscription takes
// as much air as ten copies, and handshakes and the first copies come first.
func (m *Mesh) inRush() bool {
	wait, since := m.perPhone(viewWaitPerPhone), m.sinceServed()
	ready := func(c *candidate) bool { return m.inTouchWith(c) && m.running-c.link.began > since }
	if !slices.ContainsFunc(m.known.candidates, ready) {
		return m.jammed() || since < wait+m.spread(wait)
	}
	turn := m.spread(wait / 2)
	if !m.airToSpare() {
		turn = m.spread(2 * wait)
	}
	return m.jammed() || since < turn
}
