package mesh

import (
	"slices"
	"time"

	"lifeboat/internal/format/wire"
)

const (
	// Remembered hubs get this long to answer before the network is asked, and longer at a large site. There a few phones'
	// questions are enough, and everyone's at once would fill the channel.
	discoverAfter    = 500 * time.Millisecond
	discoverPerPhone = 30 * time.Millisecond
	// An acting hub looks this often for another group to merge with.
	discoverEvery = 30 * time.Second
	// A phone with just one hub looks as often, and so much less for each phone of the site.
	recheckPerPhone = time.Second

	// Searches for a server grow further apart, up to so long for each phone: longer if the phone has a hub to search for it.
	shortestServerSearchGap = time.Second
	serverSearchPerPhone    = 20 * time.Millisecond
	membersSearchPerPhone   = 150 * time.Millisecond
)

// discovery paces the search for hubs on the local network.
type discovery struct {
	searching bool
	asked     bool // this search has gone to the network
	due, gap  time.Duration
	recheckAt time.Duration // when a phone with just one hub next searches; zero for any other
}

// Advertises reports whether the phone should answer a search for hubs. One that is linked to better hubs leaves it to them.
// If all 180 phones of a site answered, five searches would take a second of airtime. So one that the server's list leaves
// out answers only once it has had to search too.
func (m *Mesh) Advertises() bool {
	_, better := m.countHubs()
	wanted := m.isListed() || len(m.known.stored.Listed) == 0 || m.discovery.searching && m.discovery.asked
	return m.working() && len(m.self.Addresses) > 0 && better < usualHubs && wanted
}

// hopeful reports whether the hubs that the phone knows of may yet do: one has answered, or none has failed to.
func (m *Mesh) hopeful() bool {
	failed := func(c *candidate) bool { return c.failures > 0 || !m.promising(c) }
	return m.greeting() || len(m.known.candidates) > 0 && !slices.ContainsFunc(m.known.candidates, failed)
}

// countHubs counts the other phones that are this one's hubs, and those of them that rank above it.
func (m *Mesh) countHubs() (linked, better int) {
	for _, c := range m.known.candidates {
		if m.inTouchWith(c) {
			linked++
			if c.Compare(m.self) < 0 {
				better++
			}
		}
	}
	return linked, better
}

// considerDiscovery searches if the phone has no hub, or is itself the best that it knows of.
func (m *Mesh) considerDiscovery() {
	d := &m.discovery
	if !m.serverless() {
		d.searching, d.recheckAt = false, 0
		return
	}
	linked, better := m.countHubs()
	m.recheckOnlyHub(linked == 1 && !d.searching)
	switch {
	case better > 0 && !m.author.stuck, linked == 0 && m.hopeful():
		d.searching = false
	case !d.searching:
		wait := discoverAfter + m.spread(m.perPhone(discoverPerPhone))
		*d = discovery{searching: true, due: m.now + wait, gap: wait}
	case m.now >= d.due:
		m.out.Discover, d.asked = true, true
		d.gap = min(2*d.gap, discoverEvery)
		if linked >= usualHubs {
			d.gap = discoverEvery
		}
		d.due = m.now + d.gap
	}
}

// recheckOnlyHub has a phone with one hub search now and then. That hub may have been revoked without either's knowing,
// and every other group then refuses it.
func (m *Mesh) recheckOnlyHub(only bool) {
	d := &m.discovery
	switch every := discoverEvery + m.perPhone(recheckPerPhone); {
	case !only:
		d.recheckAt = 0
	case d.recheckAt == 0:
		d.recheckAt = m.now + every/2 + m.spread(every/2)
	case m.now >= d.recheckAt:
		m.out.Discover, d.recheckAt = true, m.now+every
	}
}

// ServerSearchGap is how long the host should wait before it searches the network for a server again, having looked for one
// for some time. Each search is a multicast, which takes the air at the slowest rate. So a phone leaves most of them to its hub.
func (m *Mesh) ServerSearchGap(looked time.Duration) time.Duration {
	longest := m.perPhone(serverSearchPerPhone)
	if _, better := m.countHubs(); better > 0 {
		longest = m.perPhone(membersSearchPerPhone)
		if m.now >= m.serverFoundTo { // the first searches of a whole site would come as it needs the air most
			return max(shortestServerSearchGap, longest)
		}
	} else if len(m.hub.members) > 1 {
		longest = 0
	}
	return max(shortestServerSearchGap, min(looked/2, longest))
}

// announceServer is called as a hub that has been without a server gets one.
func (m *Mesh) announceServer() {
	if m.now-m.servedAt < 2*shortestServerSearchGap {
		return
	}
	for _, l := range m.hub.members {
		if l.twin == nil {
			m.send(l, &wire.ServerFound{})
		}
	}
}
