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
	dialPatience     = 600 * time.Millisecond
	patiencePerPhone = 3 * time.Millisecond
	// It gets at least this long while the phone's hubs are only silent, since the channel may be too.
	silentChannelPatience = 2 * time.Second
	// Once something has answered, the handshake gets longer, and more at a large site. There all phones dial at once, and
	// if each gave up and dialled again, the channel would carry nothing but handshakes.
	greetingPatience = time.Second
	greetingPerPhone = 30 * time.Millisecond
	// It also gets so many times as long as the dial took to be answered, since it has several round trips of its own.
	greetingRoundTrips = 12
	// For the same reason, the dials that no write is waiting for let that rush pass, and are then spread out.
	rushPerPhone     = 50 * time.Millisecond
	spreadPerPhone   = 150 * time.Millisecond
	shortOfAirFactor = 4 // they wait so many times as long while air is short
	// The gap between a phone's handshakes starts at this for each phone of the site, and starts there again after a pause.
	gapPerPhone     = 20 * time.Millisecond
	maxGapDoublings = 3
	calmAfter       = time.Minute
	// A dial that takes this long to be answered shows a full channel. A phone that has a hub then puts off the handshake,
	// but only so many times, as some networks are always slow.
	promptAnswer = 300 * time.Millisecond
	mostPutOff   = 2
	// A phone that has no hub goes first to those of which it has had word within this time.
	freshFor = 5 * time.Second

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

func (m *Mesh) dialHub(c *candidate) {
	c.link = m.dial(c.Hub)
	c.link.target = c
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
		k.shortSince, k.steppedDown = m.now, 0
		m.keepHubReady()
		return
	}
	m.lingerTo = m.now + linger
	if !k.changed && m.now-k.chosenAt < chooseEvery {
		return
	}
	wanted := usualHubs
	if m.author.stuck {
		wanted = mostHubs
	} else if !m.standsIn() {
		wanted = 1
	}
	chosen := m.bestHubs(wanted)
	underWay := slices.ContainsFunc(chosen, func(c *candidate) bool { return c.link != nil && !c.answered() })
	switch next := slices.IndexFunc(chosen, func(c *candidate) bool { return c.link == nil }); {
	case underWay: // one handshake at a time
	case next < 0:
		if m.standsIn() {
			m.leaveHubs(chosen)
		}
		k.shortSince = m.now
	case m.now < max(k.turnAt, k.handshakeAt+m.handshakeGap()):
	case m.dialsAtOnce() || m.now-k.shortSince >= m.unhurriedWait():
		m.dialHub(chosen[next])
	}
	k.changed, k.chosenAt = false, m.now
}

// Answered notes that something has answered a Dial, and that the host is setting up the link. If a later dial
// has got there first, or the old hub is only late, this one is dropped before it costs a handshake.
func (m *Mesh) Answered(number Link) {
	l := m.find(number)
	if l == nil || l.connected || l.target == nil {
		return
	}
	k := &m.known
	l.dialTook = m.running - l.began
	m.channel.noteRoundTrip(l, l.began, m.running)
	if m.greeting() {
		m.leave(l.target)
		return
	}
	if l.dialTook > promptAnswer && m.inCrowd() && k.putOff < mostPutOff && m.keepsFastHub() {
		k.putOff, k.shortSince = k.putOff+1, m.now
		m.leave(l.target)
		return
	}
	l.connected, k.putOff = true, 0
	if m.now-k.handshakeAt > calmAfter {
		k.handshakes = 0
	}
	k.handshakes, k.handshakeAt = k.handshakes+1, m.now
}

// unhurriedWait is how long the phone puts off a dial that no write is waiting for.
func (m *Mesh) unhurriedWait() time.Duration {
	wait := m.perPhone(rushPerPhone) + m.spread(m.perPhone(spreadPerPhone))
	if !m.airToSpare() && m.hasHub() {
		return shortOfAirFactor * wait
	}
	return wait
}

// handshakeGap is the least time from one handshake to the next dial. It doubles with each, so that however a site's
// phones come to be dialling all at once, their handshakes die down.
func (m *Mesh) handshakeGap() time.Duration {
	if m.known.handshakes == 0 {
		return 0
	}
	return min(m.perPhone(gapPerPhone)<<min(m.known.handshakes-1, maxGapDoublings), longestRest)
}

// dialsAtOnce reports whether writes are waiting for this phone to find a hub. They may be its own, or else it is on the
// server's list, and so likely to be wanted as a holder. They may also be its colleagues', if its app is open.
// A hub joins other hubs at once, as its members hear nobody else until it has. A phone that has woken for a round has no time to wait, and is in no crowd.
func (m *Mesh) dialsAtOnce() bool {
	outbox, _ := m.cfg.Phone.Outbox()
	waiting := m.author.copied.Len() < outbox.Len()
	if waiting && m.author.stuck || len(m.hub.members) > 1 || m.hasNewsForHub() {
		return true
	}
	return (waiting || m.inRound || m.isListed() || m.view.Subscribed() && !m.inRush()) && !m.hasHub()
}

// hasHub reports whether some other phone is this one's hub, and seems to be there still.
func (m *Mesh) hasHub() bool {
	return slices.ContainsFunc(m.known.candidates, func(c *candidate) bool { return c.answered() && m.promising(c) })
}

// keepsFastHub reports whether the phone has a hub that is at worst as late as any other would be.
func (m *Mesh) keepsFastHub() bool {
	return slices.ContainsFunc(m.known.candidates, func(c *candidate) bool { return c.answered() && !m.outrun(c.link) && !c.Slow })
}

// greeting reports whether a hub has answered a dial, and may yet name its crew.
func (m *Mesh) greeting() bool {
	return slices.ContainsFunc(m.known.candidates, func(c *candidate) bool {
		return c.link != nil && c.link.connected && !c.answered() && m.promising(c)
	})
}

// answered reports whether the candidate is linked, and has named its crew.
func (c *candidate) answered() bool {
	return c.link != nil && c.link.route != nil && c.link.route.answered
}

// bestHubs takes them from different wards while it can, so that one blast does not take them all.
func (m *Mesh) bestHubs(wanted int) (chosen []*candidate) {
	hasHub := m.hasHub() || !m.needsHubs()
	doubt := func(c *candidate) int { // while the phone needs a hub and has none, any that is there is better than the best that is not
		if hasHub || m.now < c.freshUntil && c.failures == 0 || c.link != nil && c.link.connected {
			return 0
		}
		return 1 + c.failures
	}
	slices.SortStableFunc(m.known.candidates, func(a, b *candidate) int {
		if a.Slow != b.Slow { // even a hub that has failed is a better try than one that would fill the channel
			return a.Compare(b.Hub)
		}
		return cmp.Or(cmp.Compare(max(a.demotedUntil, m.now), max(b.demotedUntil, m.now)), doubt(a)-doubt(b), m.distance(a)-m.distance(b), a.Compare(b.Hub),
			m.compareDevices(a, b))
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

// compareDevices orders two devices that have one number, as a clone and its original do. Most phones keep to whichever they
// found first. But a hub that outranks them chooses by address, among those that are there. If that hub has a clone too, both
// then choose the same device, and their groups hear each other.
func (m *Mesh) compareDevices(a, b *candidate) int {
	if len(m.self.Addresses) == 0 || m.self.Compare(a.Hub) > 0 {
		return 0
	}
	away := func(c *candidate) int {
		if c.link != nil || m.now < c.freshUntil {
			return 0
		}
		return 1
	}
	return cmp.Or(away(a)-away(b), slices.Compare(a.Addresses, b.Addresses))
}

func (m *Mesh) promising(c *candidate) bool {
	if c.answered() {
		return !m.doubted(c.link)
	}
	if l := c.link; l != nil {
		patience := dialPatience + m.perPhone(patiencePerPhone) + m.channel.lag
		if m.keepsFastHub() { // no hub is outrun yet, so the channel may be what is silent
			patience = max(patience, silentChannelPatience)
		}
		if l.connected {
			patience = greetingPatience + m.perPhone(greetingPerPhone) + greetingRoundTrips*l.dialTook
		}
		return m.running-l.began < patience
	}
	member, _ := m.member(c.Phone) // one that is not listed may have been enrolled since this phone saw a server
	return m.now >= c.restUntil && !member.Revoked && member.Role.Reads()
}

// leaveHubs closes the links to the hubs that have answered, but for some.
func (m *Mesh) leaveHubs(keep []*candidate) {
	for _, c := range m.known.candidates {
		if c.answered() && !slices.Contains(keep, c) {
			m.leave(c)
		}
	}
}

// leave closes a link, and does not hold that against the hub.
func (m *Mesh) leave(c *candidate) {
	m.close(c.link)
	c.failures, c.restUntil = 0, 0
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
