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
	turn   uint32 // among those that go before it, from 1; zero if the entry is not pulled
}

func blockOf(at event.Position) event.Position {
	return event.Position{Term: at.Term, Seq: at.Seq - at.Seq%blockLen}
}

func (p pulls) placeOf(at event.Position) (place event.Place, pulled bool) {
	block := p.blocks[blockOf(at)]
	if block == nil || block[at.Seq%blockLen].turn == 0 {
		return place, false
	}
	one := block[at.Seq%blockLen]
	place = p.anchors[one.anchor]
	place.Lead = math.MaxUint32 - one.turn
	return place, true
}

func (p pulls) set(at event.Position, one pull) {
	block := p.blocks[blockOf(at)]
	if block == nil {
		block = new([blockLen]pull)
		p.blocks[blockOf(at)] = block
	}
	block[at.Seq%blockLen] = one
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

func (p pulls) equal(q pulls) bool {
	return slices.Equal(p.anchors, q.anchors) && maps.EqualFunc(p.blocks, q.blocks, func(a, b *[blockLen]pull) bool { return *a == *b })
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

// A puller works out the pulls.
type puller struct {
	pulls
	index  *Index
	order  *Order // with no pulls yet
	anchor node
	turn   uint32
	open   []event.Position // the events whose causes are being pulled
}

// findPulls follows the edges, given an order that has all its other exceptions.
func (x *Index) findPulls(o *Order) pulls {
	p := puller{index: x, order: o, pulls: pulls{blocks: map[event.Position]*[blockLen]pull{}}}
	for _, n := range p.tooEarly() {
		if _, pulled := p.placeOf(n.at); !pulled {
			p.anchor, p.turn, p.anchors = n, 0, append(p.anchors, n.place)
			p.pullNamedBy(n)
		}
	}
	return p.pulls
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

// tooEarly is the events that would be listed before one that they name, in order.
func (p *puller) tooEarly() (early []node) {
	for _, l := range p.index.lanes {
		for _, e := range l.edges {
			id := l.at(e.from)
			if len(early) > 0 && early[len(early)-1].id == id {
				continue
			}
			if n := p.nodeUpTo(id); n.id == id && p.nodeUpTo(e.named()).compare(n) > 0 {
				early = append(early, n)
			}
		}
	}
	slices.SortFunc(early, node.compare)
	return early
}

func (p *puller) pullNamedBy(n node) {
	p.open = append(p.open, n.at)
	for _, e := range p.index.edgesFrom(n.id) {
		p.pullUpTo(p.nodeUpTo(e.named()))
	}
	p.open = p.open[:len(p.open)-1]
}

// pullUpTo pulls an event and its phone's earlier ones, each after what it names, unless they precede the anchor already.
func (p *puller) pullUpTo(n node) {
	var late []node
	for ; p.isLate(n); n = p.previous(n) {
		if slices.Contains(p.open, n.at) || len(late) > 0 && n.at == late[(len(late)-1)/2].at {
			return // a ring of edges or of links, which no honest phone writes
		}
		late = append(late, n)
	}
	for _, n := range slices.Backward(late) {
		p.pullNamedBy(n)
		p.turn++
		p.set(n.at, pull{anchor: uint32(len(p.anchors) - 1), turn: p.turn})
	}
}

// isLate reports whether an event is not yet listed before the anchor.
func (p *puller) isLate(n node) bool {
	_, pulled := p.placeOf(n.at)
	return !pulled && n.at.Seq != 0 && n.compare(p.anchor) >= 0
}
