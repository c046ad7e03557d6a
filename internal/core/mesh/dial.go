package mesh

import (
	"cmp"
	"slices"
	"time"

	"lifeboat/internal/format/wire"
)

const (
	// With a second hub linked already, losing the first costs under a second, and no handshakes.
	usualHubs = 2
	// A phone links to more if its writes have made no progress for a while: each hub is a holder too.
	mostHubs   = 5
	stuckAfter = 3 * time.Second

	// A destroyed phone refuses nothing, so the next hub is dialled too once a dial has taken this long.
	dialPatience = 600 * time.Millisecond
	chooseEvery  = 200 * time.Millisecond
	shortestRest = 500 * time.Millisecond
	longestRest  = 30 * time.Second
	demotedFor   = 5 * time.Minute
)

// Try dials a phone once, only so that it learns that it can be reached.
func (m *Mesh) Try(hub wire.Hub) {
	trying := slices.ContainsFunc(m.links, func(l *link) bool { return l.dialled && l.target == nil && l.twin == nil })
	if m.working() && hub.Valid() && !trying {
		m.dial(hub)
	}
}

func (m *Mesh) dial(hub wire.Hub) *link {
	l := m.newLink(true)
	m.out.Dial = append(m.out.Dial, Dial{Link: l.number, Addresses: hub.Addresses})
	return l
}

// reachedHub follows the handshake on a link that this phone dialled.
func (m *Mesh) reachedHub(l *link) {
	switch {
	case l.target == nil:
		m.close(l)
	case l.target.Phone != l.peer: // another phone has that address now
		m.Discovered([]wire.Hub{{Phone: l.peer, Addresses: l.target.Addresses}})
		m.close(l)
	default:
		l.route = &route{hub: l.target.Hub}
		m.noteUsed(l.target.Hub)
		m.known.changed = true
	}
}

func (m *Mesh) lostHub(c *candidate) {
	c.link = nil
	c.restUntil = m.now + min(shortestRest<<min(c.failures, 8), longestRest)
	c.failures++
	m.known.changed = true
}

// chooseHubs dials the best hubs that are not known to be away, and leaves worse ones once those have answered.
func (m *Mesh) chooseHubs() {
	m.joinOwnHub()
	k := &m.known
	if !m.needsHubs() {
		if m.now >= m.lingerTo {
			m.leaveHubs(nil)
		}
		return
	}
	m.lingerTo = m.now + linger
	if !k.changed && m.now-k.chosenAt < chooseEvery {
		return
	}
	wanted := usualHubs
	if m.author.stuck {
		wanted = mostHubs
	}
	chosen := m.bestHubs(wanted)
	for _, c := range chosen {
		if c.link == nil {
			c.link = m.dial(c.Hub)
			c.link.target = c
		}
	}
	if !slices.ContainsFunc(chosen, func(c *candidate) bool { return !c.answered() }) {
		m.leaveHubs(chosen)
	}
	k.changed, k.chosenAt = false, m.now
}

// answered reports whether the candidate is linked, and has named its crew.
func (c *candidate) answered() bool {
	return c.link != nil && c.link.route != nil && c.link.route.answered
}

// bestHubs takes them from different wards while it can, so that one blast does not take them all.
func (m *Mesh) bestHubs(wanted int) (chosen []*candidate) {
	slices.SortStableFunc(m.known.candidates, func(a, b *candidate) int {
		return cmp.Or(cmp.Compare(max(a.demotedUntil, m.now), max(b.demotedUntil, m.now)), a.Compare(b.Hub))
	})
	for _, anyWard := range []bool{false, true} {
		for _, c := range m.known.candidates {
			if len(chosen) == wanted {
				return chosen
			}
			alike := func(other *candidate) bool {
				return other.Phone == c.Phone || !anyWard && m.wardOf(other.Phone) == m.wardOf(c.Phone)
			}
			if m.promising(c) && !slices.ContainsFunc(chosen, alike) {
				chosen = append(chosen, c)
			}
		}
	}
	return chosen
}

func (m *Mesh) promising(c *candidate) bool {
	if c.link != nil {
		return c.link.theirs != nil || m.running-c.link.began < dialPatience
	}
	member, _ := m.member(c.Phone) // one that is not listed may have been enrolled since this phone saw a server
	return m.now >= c.restUntil && !member.Revoked
}

// leaveHubs closes the links to the hubs that have answered, but for some. That is no fault of theirs.
func (m *Mesh) leaveHubs(keep []*candidate) {
	for _, c := range m.known.candidates {
		if c.answered() && !slices.Contains(keep, c) {
			m.close(c.link)
			c.failures, c.restUntil = 0, 0
		}
	}
}

// joinOwnHub makes a phone that listens a member of itself. Its own hub then needs no special case, as a holder or as a route.
func (m *Mesh) joinOwnHub() {
	if len(m.self.Addresses) == 0 || slices.ContainsFunc(m.links, func(l *link) bool { return l.twin != nil }) {
		return
	}
	member, hub := m.newLink(true), m.newLink(false)
	member.twin, hub.twin = hub, member
	member.peer, hub.peer = m.self.Phone, m.self.Phone
	member.route = &route{hub: m.self}
}
