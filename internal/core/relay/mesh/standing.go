package mesh

import (
	"slices"

	"lifeboat/internal/model/clock"
)

// InTouch reports whether the phone is linked to another, as its member or as its hub.
func (m *Mesh) InTouch() bool {
	return slices.ContainsFunc(m.known.candidates, m.inTouchWith) || slices.ContainsFunc(m.hub.members, func(l *link) bool { return l.twin == nil })
}

// Alone reports whether the phone has looked for other phones in vain, or knows of none. A phone that is still waiting for
// its turn to dial is neither alone nor in touch.
func (m *Mesh) Alone() bool { return !m.working() || !m.InTouch() && !m.hopeful() }

// Phones is about how many the site has in use.
func (m *Mesh) Phones() int { return m.site.phones }

// Helping reports whether the phone is meeting a hub, or has just held or passed on another phone's writes.
func (m *Mesh) Helping() bool {
	justMet := m.known.handshakes > 0 && m.now-m.known.handshakeAt < helpsFor
	return m.now < m.helpUntil || justMet || m.spreader.Helping() || len(m.hub.live)+len(m.hub.bulk) > 0
}

// ServerAnswers notes that something has answered at a server's address.
func (m *Mesh) ServerAnswers(now clock.Now) {
	m.advance(now)
	m.answeredAt = m.now
}

// ServerHasAnswered reports whether something has just answered at a server's address.
func (m *Mesh) ServerHasAnswered() bool {
	return m.answeredAt > 0 && m.now-m.answeredAt < answerTimeout
}
