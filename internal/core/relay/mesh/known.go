package mesh

import (
	"cmp"
	"slices"
	"time"

	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/pack"
)

const (
	hubsKey       = "ph"
	maxCandidates = 96
	maxUsed       = 4
)

// knownHubs is the phones that this one might dial.
type knownHubs struct {
	stored      storedHubs
	candidates  []*candidate
	changed     bool          // since the hubs were last chosen
	chosenAt    time.Duration // when that was
	steppedDown int           // how many hubs the phone has left in this outage because they had become slow
	turnAt      time.Duration // it dials no sooner, since a hub's members have all left together
	putOff      int           // how many handshakes in a row it has put off, for a full channel
	handshakes  int           // how many the phone has begun, with no pause of calmAfter between them
	handshakeAt time.Duration // when it began the last
	shortSince  time.Duration // when the phone last had all the hubs that it wanted
}

// storedHubs is those that are remembered across a restart.
type storedHubs struct {
	_      struct{}   `cbor:",toarray"`
	Listed []wire.Hub // by the last server
	Used   []wire.Hub // the last few that answered, the newest first
	Slow   bool       // the last server's word on this phone
}

// A candidate is one phone at one set of addresses. Word of other addresses makes another candidate, so false word from the
// network cannot hide the true ones.
type candidate struct {
	wire.Hub
	link         *link
	failures     int           // in a row
	freshUntil   time.Duration // it was on the network a short while before this
	restUntil    time.Duration
	demotedUntil time.Duration // it took offers and no copies came of them, so any other hub is better
}

func (m *Mesh) loadHubs() {
	if pack.Load(m.cfg.Store, hubsKey, &m.known.stored) != nil {
		m.known.stored = loadEarlierHubs(m.cfg.Store)
	}
	m.self.Slow = m.known.stored.Slow
	m.addCandidates(slices.Concat(m.known.stored.Listed, m.known.stored.Used))
}

// Listed takes a server's list of the best hubs.
func (m *Mesh) Listed(list *wire.Hubs) {
	stored := &m.known.stored
	best := list.Best[:min(len(list.Best), wire.MaxNamed)]
	if stored.Slow != list.Slow || !slices.EqualFunc(stored.Listed, best, wire.Hub.Equal) {
		// A phone that has left the list may have been found slow, and must not keep its old rank.
		m.known.candidates = slices.DeleteFunc(m.known.candidates, func(c *candidate) bool {
			return c.link == nil && slices.ContainsFunc(stored.Listed, c.is) && !slices.ContainsFunc(best, c.is)
		})
		stored.Listed, stored.Slow = best, list.Slow
		m.cfg.Store.Put(hubsKey, pack.Record(stored))
	}
	m.self.Slow = list.Slow
	m.addCandidates(best)
	for _, hub := range best {
		m.rerank(hub)
	}
}

// isListed reports whether the last server named this phone among the best hubs.
func (m *Mesh) isListed() bool {
	return slices.ContainsFunc(m.known.stored.Listed, func(hub wire.Hub) bool { return hub.Phone == m.self.Phone })
}

// rerank takes a server's word, or a phone's own, on how good a hub that phone is.
func (m *Mesh) rerank(hub wire.Hub) {
	for _, c := range m.known.candidates {
		if c.Phone == hub.Phone && c.Compare(hub) != 0 {
			c.Powered, c.Slow, c.Wired = hub.Powered, hub.Slow, hub.Wired
			m.known.changed = true
		}
	}
}

func (c *candidate) is(hub wire.Hub) bool {
	return c.Phone == hub.Phone && slices.Equal(c.Addresses, hub.Addresses)
}

// noteUsed remembers a hub that has answered.
func (m *Mesh) noteUsed(hub wire.Hub) {
	if stored := &m.known.stored; !slices.ContainsFunc(stored.Used, hub.Equal) {
		stored.Used = append([]wire.Hub{hub}, stored.Used[:min(len(stored.Used), maxUsed-1)]...)
		m.cfg.Store.Put(hubsKey, pack.Record(stored))
	}
}

// Discovered takes word of hubs that are on the network now. It may come from anyone, since a hub proves itself once it is dialled.
func (m *Mesh) Discovered(hubs []wire.Hub) {
	m.addCandidates(hubs)
	for _, c := range m.known.candidates {
		if slices.ContainsFunc(hubs, c.is) {
			c.freshUntil = m.now + freshFor
		}
	}
}

func (m *Mesh) addCandidates(hubs []wire.Hub) {
	k := &m.known
	for _, hub := range hubs {
		known := slices.ContainsFunc(k.candidates, func(c *candidate) bool { return c.is(hub) })
		if known || !hub.Valid() || len(hub.Addresses) == 0 || hub.Phone == m.self.Phone {
			continue
		}
		k.candidates = append(k.candidates, &candidate{Hub: hub})
		k.changed = true
		if len(k.candidates) > maxCandidates {
			k.dropWorst()
		}
	}
}

// dropWorst forgets the candidate that has failed most, or else ranks last. It spares those that are linked or stored.
func (k *knownHubs) dropWorst() {
	spare := slices.DeleteFunc(slices.Clone(k.candidates), func(c *candidate) bool {
		return c.link != nil || slices.ContainsFunc(k.stored.Listed, c.is) || slices.ContainsFunc(k.stored.Used, c.is)
	})
	if len(spare) == 0 {
		return
	}
	worst := slices.MaxFunc(spare, func(a, b *candidate) int { return cmp.Or(cmp.Compare(a.failures, b.failures), a.Compare(b.Hub)) })
	k.candidates = slices.DeleteFunc(k.candidates, func(c *candidate) bool { return c == worst })
}
