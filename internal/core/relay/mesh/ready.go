package mesh

import (
	"slices"
	"time"
)

// When a server dies, every phone needs a hub at once, and their handshakes would fill a narrow channel for many seconds.
// So a phone that is awake keeps one link ready while it has a server. That link is silent but for a rare Present.

const (
	idlePresentEvery = 5 * time.Minute
	// Phones open that link at different moments, within this long for each phone of the cell.
	readyPerPhone = 30 * time.Millisecond
	// Each dial doubles the wait for the next, so that hubs which sleep, or cannot be reached, cost an ordinary day little air.
	shortestReadyGap = 5 * time.Second
	longestReadyGap  = 10 * time.Minute
)

// readiness paces the dials that nothing is waiting for.
type readiness struct {
	dialAt    time.Duration // zero unless the phone is waiting to dial
	dialledAt time.Duration
	gap       time.Duration
}

// keepHubReady is chooseHubs for a phone that needs none just now.
func (m *Mesh) keepHubReady() {
	k, r := &m.known, &m.ready
	if !k.changed && m.now-k.chosenAt < chooseEvery {
		return
	}
	k.changed, k.chosenAt = false, m.now
	best := m.bestHubs(1)
	kept := slices.IndexFunc(k.candidates, (*candidate).answered) // they are now in order of rank
	if kept >= 0 && m.now >= m.lingerTo {
		m.leaveHubs(k.candidates[kept : kept+1])
	}
	dialling := slices.ContainsFunc(k.candidates, func(c *candidate) bool { return c.link != nil && !c.answered() })
	// A phone in its round is about to sleep, and a server that is new or rebuilding needs the air.
	if len(best) == 0 || dialling || m.inRound || !m.routine || best[0].link != nil {
		r.dialAt = 0
		return
	}
	if m.now-r.dialledAt > 2*longestReadyGap {
		r.gap = 0
	}
	if r.dialAt == 0 {
		r.dialAt = max(m.now, r.dialledAt+r.gap) + m.spread(m.perPhone(readyPerPhone)+r.gap/2)
	}
	if m.now >= r.dialAt {
		r.dialAt, r.dialledAt, r.gap = 0, m.now, min(max(2*r.gap, shortestReadyGap), longestReadyGap)
		m.dialHub(best[0])
	}
}
