package mesh

import "time"

// A member times its hub's answers. That tells a channel which is only busy from a hub that has failed, and finds a hub
// whose radio cannot serve all its members, though no server has ever measured it.
const (
	// A live parcel gets at least so many times as long as answers have lately taken.
	lagFactor = 3
	// A hub is left once every answer for slowSpell has taken longer than slowAnswer. The spell doubles with each hub that
	// is left, because on a channel that is simply too narrow, moving only adds handshakes.
	slowAnswer = 2 * time.Second
	slowSpell  = 5 * time.Second
	maxMoves   = 8
	// Going back to such a hub would fill the channel again, so it ranks last for a long time.
	slowDemotedFor = 6 * time.Hour
)

// noteLag takes the time that one answer through a hub took. The estimate rises at once, and falls by halves.
func (m *Mesh) noteLag(l *link, took time.Duration) {
	m.author.lag = max(took, m.author.lag/2)
	r := l.route
	if took <= slowAnswer {
		r.slowSince = 0
		return
	}
	if r.slowSince == 0 {
		r.slowSince = m.running - took
	}
	if l.target != nil {
		m.leaveIfSlow(l.target, r.slowSince)
	}
}

// leaveSlowGreetings gives up on hubs that have answered a dial, and then take too long over the handshake.
func (m *Mesh) leaveSlowGreetings() {
	for _, c := range m.known.candidates {
		if l := c.link; l != nil && l.connected && !c.answered() && !m.promising(c) && m.leaveIfSlow(c, l.began) {
			m.close(l)
		}
	}
}

// leaveIfSlow demotes a hub that has been slow for long enough, and reports whether it did.
func (m *Mesh) leaveIfSlow(c *candidate, since time.Duration) bool {
	if m.now < c.demotedUntil || m.running-since < slowSpell<<m.author.moves {
		return false
	}
	m.author.moves = min(m.author.moves+1, maxMoves)
	m.demote(c, slowDemotedFor)
	return true
}

// demote ranks a hub below all others for a time.
func (m *Mesh) demote(c *candidate, d time.Duration) {
	c.demotedUntil = max(c.demotedUntil, m.now+d)
	m.known.changed = true
}

// demotedUntil orders hubs. It is the present for one that is not demoted, and for the phone's own, which has no candidate.
func (m *Mesh) demotedUntil(c *candidate) time.Duration {
	if c == nil {
		return m.now
	}
	return max(c.demotedUntil, m.now)
}

// patience is how long a live parcel may take to be copied before it goes through another hub.
func (a *author) patience() time.Duration {
	return min(max(livePatience, lagFactor*a.lag)<<min(a.timeouts, maxDoublings), livePatience<<maxDoublings)
}
