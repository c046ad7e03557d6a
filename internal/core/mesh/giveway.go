package mesh

import (
	"time"

	"lifeboat/internal/model/clock"
)

// Copying can take half the channel. When a server appears, the handshakes need that air: otherwise they take seconds,
// offers time out behind them, and authors send everything again through other hubs and to other holders.

const (
	// giveWayFor is how long a phone starts nothing among its peers once a server's address has answered.
	giveWayFor = 2500 * time.Millisecond
	// An answer this soon after a server was lost may be from that one, if it is frozen, and there is no crowd to make way for.
	giveWayAfter = 5 * time.Second
	// What keeps answering and never serves, such as a spare or another site's server, is given way to only once.
	// An answer is news only after this long without any.
	answerIsNewsAfter = 30 * time.Second
)

// ServerAnswers notes that something has answered at a server's address.
func (m *Mesh) ServerAnswers(now clock.Now) {
	m.advance(now)
	isNews := m.answeredAt <= m.servedAt || m.now-m.answeredAt > answerIsNewsAfter
	if isNews && m.now-m.servedAt > giveWayAfter {
		m.giveWayTo = m.now + giveWayFor
	}
	m.answeredAt = m.now
}

// givingWay reports whether the phone is leaving the air to a server's handshakes. It still answers its peers.
func (m *Mesh) givingWay() bool { return m.now < m.giveWayTo }
