package mesh

import (
	"slices"
	"time"

	"lifeboat/internal/core/live"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

// This file lends the mesh's links to package live.

const (
	// A phone subscribes between one and two times this long, for each phone of the site, after it has lost its server.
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
		Site: m.cfg.Site, Secret: m.cfg.Secret, Self: m.self.Phone, Boot: m.cfg.Boot, Phone: m.cfg.Phone,
		KeyOf: func(phone event.PhoneID) (trust.Key, bool) {
			member, trusted := m.member(phone)
			return member.Key, trusted && member.Role.Writes()
		},
		Send: func(number live.Link, message wire.Message) {
			l := m.find(Link(number))
			m.shareRoster(l)
			m.send(l, message)
		},
	})
}

func (l *link) viewRoute() live.Route {
	return live.Route{Link: live.Link(l.number), Phone: l.peer, Dialled: l.dialled}
}

func (m *Mesh) stepView() {
	s := live.Situation{
		Serverless: m.serverless() && m.now-m.joinedAt >= aloneAfter, Lag: m.queueing(), Congested: m.now < m.hub.congestedUntil, GivingWay: m.givingWay(),
		IsMember: func(phone event.PhoneID) bool { return m.hub.memberOf(phone) != nil },
		Stagger:  m.spread(m.perPhone(staggerPerPhone)),
		Standby:  len(m.hub.members) > 1+min(m.site.phones/4, busyMembers), // one member is the phone itself
		Rush:     m.inRush() || m.givingWay(),
	}
	byRank := func(a, b *link) int { return a.route.hub.Compare(b.route.hub) }
	for _, l := range slices.SortedStableFunc(slices.Values(m.routes()), byRank) {
		if l.twin == nil {
			s.Routes = append(s.Routes, l.viewRoute())
		}
	}
	m.view.Step(s)
}

// inRush reports whether the phone has only just lost its server. Handshakes and the first copies then need the air.
func (m *Mesh) inRush() bool {
	wait := m.perPhone(viewWaitPerPhone)
	return m.now-max(m.servedAt, m.joinedAt) < wait+m.spread(wait)
}
