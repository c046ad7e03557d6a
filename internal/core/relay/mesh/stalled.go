package mesh

import (
	"slices"
	"time"

	"lifeboat/internal/format/stretch"
)

// Stalled is the new writes of a phone that has a server, which should have been safe by now.
type Stalled struct {
	AtServer stretch.Ranges // these are waiting there, and not for the air
	// Unanswered may be waiting for either. The server has said nothing for Silence, since the first of them was made.
	Unanswered stretch.Ranges
	Silence    time.Duration
}

// noteStalled chooses those that are to be copied. On a busy channel a phone is slow to give up on its server, so it judges
// that one's silence as it does a hub's: by whether another phone answers meanwhile.
func (m *Mesh) noteStalled(s Stalled) {
	a := &m.author
	a.stalled = s.AtServer.Minus(a.copied)
	unanswered := s.Unanswered.Minus(a.copied)
	if len(unanswered) == 0 || m.serverless() {
		return
	}
	since, routes := m.running-s.Silence, m.routes()
	if m.channel.outruns(nil, since, s.Silence) {
		a.stalled = a.stalled.Union(unanswered)
	} else if i := slices.IndexFunc(routes, func(l *link) bool { return l.twin == nil }); i >= 0 && routes[i].route.probedAt < since {
		m.probe(routes[i])
	}
}
