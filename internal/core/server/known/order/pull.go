package order

import (
	"cmp"
	"iter"
	"maps"
	"math"
	"slices"

	"lifeboat/internal/model/event"
)

// An event that would be listed before one that it names is an anchor. It stays where it is, and all that it depends on is
// pulled in just before it: what it names, what those name, and their phones' earlier events.
//
// So records only ever move earlier. One was written before its anchor, and so before that was stamped. It therefore
// still follows all that its author had seen by position, and all that was safe when it was written.

// pulls says which entries are pulled, and where. Most of an outage's are, so each takes only 8 bytes.
type pulls struct {
	anchors []event.Place
	blocks  map[event.Position]*[blockLen]pull // by the position that blockOf gives
}

const blockLen = 64

type pull struct {
	anchor uint32 // among the anchors
	turn   uint32 // rises among those that go before it; zero if the entry is not pulled
}

func blockOf(at event.Position) event.Position {
	return event.Position{Term: at.Term, Seq: at.Seq - at.Seq%blockLen}
}

func (p pulls) of(at event.Position) (one pull) {
	if block := p.blocks[blockOf(at)]; block != nil {
		one = block[at.Seq%blockLen]
	}
	return one
}

func (p pulls) placeOf(at event.Position) (place event.Place, pulled bool) {
	one := p.of(at)
	if one.turn == 0 {
		return place, false
	}
	place = p.anchors[one.anchor]
	place.Lead = math.MaxUint32 - one.turn
	return place, true
}

// positions yields those of the pulled entries, in no order.
func (p pulls) positions() iter.Seq[event.Position] {
	return func(yield func(event.Position) bool) {
		for at, block := range p.blocks {
			for _, one := range block {
				if one.turn != 0 && !yield(at) {
					return
				}
				at.Seq++
			}
		}
	}
}

// A node is a stamped event, with the place that it would have if there were no edges.
type node struct {
	id    event.ID
	at    event.Position
	place event.Place
}

func (n node) compare(other node) int {
	return cmp.Or(n.place.Compare(other.place), n.at.Compare(other.at))
}

// pulling is the pulls so far, and what has still to be worked into them. New stamps, links and edges only ever pull entries
// earlier, so only the anchors that they reach are done again. The order comes out as it would from scratch.
type pulling struct {
	pulls
	anchored   []anchor                  // as in pulls.anchors
	anchorAt   map[event.Position]uint32 // among those
	unfollowed []Cause
	relinked   map[event.ID]bool // see followLinks
	void       bool              // some entry has another place to start from, so all must be done again
	ringed     bool              // where a ring is broken depends on where it is met, so all must be done every time
}

func newPulling() pulling {
	return pulling{anchorAt: map[event.Position]uint32{}, relinked: map[event.ID]bool{}}
}

type anchor struct {
	node
	turn uint32 // the last that it has given out
}

// A puller is one round of work on the pulls.
type puller struct {
	*pulling
	index  *Index
	order  Order                   // with no pulls
	owned  map[event.Position]bool // the blocks that no Order shares
	anchor uint32                  // the one that is being done
	since  uint32                  // its turn when that began
	open   []event.Position        // the events whose causes are being pulled
}

// followCauses brings the pulls up to date with an order's other exceptions, and reports whether they may have changed.
func (x *Index) followCauses(o *Order) (changed bool) {
	x.followLinks()
	state := &x.pulling
	afresh := len(x.lanes) > 0 && (state.void || state.ringed && len(state.unfollowed) > 0)
	if state.void = false; afresh {
		changed, *state = len(state.blocks) > 0, newPulling()
		for _, l := range x.lanes {
			l.waiting = nil
			for _, e := range l.edges {
				state.unfollowed = append(state.unfollowed, Cause{l.at(e.from), e.named()})
			}
		}
	}
	if len(state.unfollowed) == 0 {
		return changed
	}
	p := puller{pulling: state, index: x, order: *o, owned: map[event.Position]bool{}}
	p.order.pulls = pulls{}
	var done event.Position
	for _, need := range p.needs() {
		if need.anchor.at != done && p.of(need.anchor.at).turn == 0 && p.anchorOf(p.nodeUpTo(need.earlier)).compare(need.anchor) >= 0 {
			p.redo(need.anchor)
			done = need.anchor.at
		}
	}
	if state.ringed && !afresh {
		state.void = true
		x.followCauses(o)
		return true
	}
	return changed || len(p.owned) > 0
}

// A need is an event that must come before an anchor, and is not yet before all that the anchor has pulled.
type need struct {
	anchor  node
	earlier event.ID
}

// needs takes the unfollowed causes, and gives their needs in order of anchor.
func (p *puller) needs() (needs []need) {
	for _, c := range p.unfollowed {
		later := p.nodeUpTo(c.Later)
		named := p.index.fenced(c.Earlier, later.at)
		earlier := p.nodeUpTo(named)
		wait := func(id event.ID) {
			l := p.index.laneOf(id)
			l.waiting = append(l.waiting, c)
		}
		if later.id != c.Later {
			wait(c.Later)
			continue
		} else if earlier.id != named {
			wait(c.Earlier)
		}
		if anchor := p.anchorOf(later); earlier.at.Seq != 0 && later.at.Seq != 0 && p.anchorOf(earlier).compare(anchor) >= 0 {
			needs = append(needs, need{anchor, earlier.id})
		}
	}
	p.unfollowed = nil
	slices.SortFunc(needs, func(a, b need) int { return a.anchor.compare(b.anchor) })
	return needs
}

// anchorOf gives the anchor that has pulled an event, or else the event itself.
func (p *puller) anchorOf(n node) node {
	if one := p.of(n.at); one.turn != 0 {
		return p.anchored[one.anchor].node
	}
	return n
}

// redo pulls before an event all that it depends on, whether or not it had pulled any before.
func (p *puller) redo(n node) {
	var known bool
	if p.anchor, known = p.anchorAt[n.at]; !known {
		p.anchor = uint32(len(p.anchors))
		p.anchorAt[n.at], p.anchors, p.anchored = p.anchor, append(p.anchors, n.place), append(p.anchored, anchor{node: n})
	}
	p.since = p.anchored[p.anchor].turn
	p.void = p.void || p.since > math.MaxInt32 // before its turns run out
	p.pullNamedBy(n)
}

// take gives an entry the anchor's next turn.
func (p *puller) take(at event.Position) {
	if len(p.owned) == 0 {
		p.blocks = maps.Collect(maps.All(p.blocks))
	}
	start := blockOf(at)
	if !p.owned[start] {
		p.owned[start], p.blocks[start] = true, new(*cmp.Or(p.blocks[start], new([blockLen]pull)))
	}
	p.anchored[p.anchor].turn++
	p.blocks[start][at.Seq%blockLen] = pull{p.anchor, p.anchored[p.anchor].turn}
}

// nodeUpTo is that of Index.lastUpTo. If there is none it is the zero node, which comes before all others.
func (p *puller) nodeUpTo(id event.ID) node {
	id, has := p.index.lastUpTo(id)
	if !has {
		return node{}
	}
	at, _ := p.index.First(id)
	return node{id, at, p.order.Place(at)}
}

// previous is the event that a node's phone wrote before it.
func (p *puller) previous(n node) node {
	if n.id.Phone == 0 {
		return node{}
	}
	n.id.Counter--
	return p.nodeUpTo(n.id)
}

func (p *puller) pullNamedBy(n node) {
	p.open = append(p.open, n.at)
	for _, e := range p.index.edgesFrom(n.id) {
		p.pullUpTo(p.nodeUpTo(p.index.fenced(e.named(), n.at)))
	}
	p.open = p.open[:len(p.open)-1]
}

// pullUpTo pulls an event and its phone's earlier ones, each after what it names, unless they precede the anchor already.
func (p *puller) pullUpTo(n node) {
	var late []node
	for ; p.isLate(n); n = p.previous(n) {
		if slices.Contains(p.open, n.at) || len(late) > 0 && n.at == late[(len(late)-1)/2].at {
			p.ringed = true // of edges or of links, which no honest phone writes
			return
		}
		late = append(late, n)
	}
	for _, n := range slices.Backward(late) {
		p.pullNamedBy(n)
		p.take(n.at)
	}
}

// isLate reports whether an event is not yet listed before the anchor.
func (p *puller) isLate(n node) bool {
	one := p.of(n.at)
	taken := one.anchor == p.anchor && one.turn > p.since
	return !taken && n.at.Seq != 0 && p.anchorOf(n).compare(p.anchored[p.anchor].node) >= 0
}
