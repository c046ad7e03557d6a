package mesh

import (
	"slices"

	"lifeboat/internal/core/live"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

// This file lends the mesh's links to package live.

// View is the phone's live view of what its colleagues write.
func (m *Mesh) View() *live.View { return m.view }

func (m *Mesh) openView() {
	m.view = live.New(live.Config{
		Site: m.cfg.Site, Secret: m.cfg.Secret, Self: m.self.Phone, Boot: m.cfg.Boot, Phone: m.cfg.Phone,
		KeyOf: func(phone event.PhoneID) (trust.Key, bool) {
			member, trusted := m.member(phone)
			return member.Key, trusted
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
		Serverless: m.serverless(), Lag: m.author.lag, Congested: m.now < m.hub.congestedUntil,
		HasMembers: slices.ContainsFunc(m.hub.members, func(l *link) bool { return l.twin == nil }),
	}
	for _, l := range m.routes() {
		if l.twin == nil {
			s.Routes = append(s.Routes, l.viewRoute())
		}
	}
	m.view.Step(s)
}
