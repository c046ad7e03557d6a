package order

import (
	"cmp"
	"math"
	"slices"

	"lifeboat/internal/model/event"
)

// With no server, staff are shown each other's records through hubs, and their own writes name those by edges. The next
// server stamps all of them phone by phone, as they come. This file lists each before the first record that depends on it.
//
// Records only ever move earlier. One was written before whatever names it, and so before that was stamped. It therefore
// still follows all that its author had seen by position, and all that was safe when it was sent.

// edges is what events say of those that their authors were shown.
type edges struct {
	from  map[event.ID][]event.ID // what each event names, in order of id
	named map[event.ID]uint32     // by boot, the highest counter that any names
	stale bool                    // the moves that they cause must be worked out again
}

// Follows notes that the author of a stamped event had been shown another, which need not have a stamp.
func (x *Index) Follows(id, named event.ID) {
	i, known := slices.BinarySearchFunc(x.edges.from[id], named, event.ID.Compare)
	if known {
		return
	}
	x.edges.from[id] = slices.Insert(x.edges.from[id], i, named)
	x.edges.named[named.OfBoot()] = max(x.edges.named[named.OfBoot()], named.Counter)
	if !x.edges.stale {
		at, _ := x.First(id)
		x.edges.stale = at != x.last // the last entry follows every other already
	}
}

// Causes is the records that an event names, and that could be stamped after it. Within a boot, counters give the order.
// An ordinary day's writes replace only stamped records, and are too many for the index to keep.
func Causes(e *event.Event) []event.ID {
	if !e.Fields.WrittenWhile(event.NoServer) && e.Fields.Get(event.TagShown) == "" {
		return nil
	}
	return slices.DeleteFunc(slices.Collect(e.Fields.Edges()), func(id event.ID) bool { return id.OfBoot() == e.ID.OfBoot() })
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

// A pull is an entry that goes just before the one at a place. Those before the same one go by their turns.
type pull struct {
	at     event.Position
	before event.Place
	turn   int
}

// A puller finds the entries that edges move.
type puller struct {
	index *Index
	order *Order // with each phone's own moves
	met   map[event.Position]bool
	pulls []pull
}

// followEdges adds the moves that edges cause to an order that has all its others.
func (x *Index) followEdges(o *Order) {
	p := puller{index: x, order: o, met: map[event.Position]bool{}}
	for _, early := range p.tooEarly() {
		if !p.met[early.at] {
			p.pullCauses(early, early)
		}
	}
	p.rank()
}

func (p *puller) node(id event.ID) (_ node, stamped bool) {
	at, stamped := p.index.First(id)
	return node{id, at, p.order.Place(at)}, stamped
}

// tooEarly is the events that would be listed before one that they name, in order.
func (p *puller) tooEarly() (early []node) {
	for id, named := range p.index.edges.from {
		n, stamped := p.node(id)
		isLater := func(id event.ID) bool {
			other, stamped := p.node(id)
			return stamped && other.compare(n) > 0
		}
		if stamped && slices.ContainsFunc(named, isLater) {
			early = append(early, n)
		}
	}
	slices.SortFunc(early, node.compare)
	return early
}

// pullCauses puts before an anchor all that an event depends on, each after its own causes. No event is met twice, so
// a ring of forged edges ends.
func (p *puller) pullCauses(n, anchor node) {
	p.met[n.at] = true
	take := func(id event.ID) {
		if cause, stamped := p.node(id); stamped && cause.compare(anchor) > 0 && !p.met[cause.at] {
			p.pullCauses(cause, anchor)
			p.pulls = append(p.pulls, pull{cause.at, anchor.place, len(p.pulls)})
		}
	}
	if previous, has := p.index.previous(n.id); has {
		take(previous)
	}
	for _, named := range p.index.edges.from[n.id] {
		take(named)
	}
}

// rank turns the pulls into moves. Entries that their own phones had moved to the same position are ranked among them.
func (p *puller) rank() {
	spot := func(place event.Place) event.Place { return event.Place{Position: place.Position, Ahead: place.Ahead} }
	ranks := map[event.Place]uint64{}
	for _, one := range p.pulls {
		ranks[spot(one.before)] = 0
		delete(p.order.Moves, one.at)
	}
	for at, place := range p.order.Moves {
		if _, shared := ranks[spot(place)]; shared {
			p.pulls = append(p.pulls, pull{at, place, math.MaxInt})
		}
	}
	slices.SortFunc(p.pulls, func(a, b pull) int {
		return cmp.Or(a.before.Compare(b.before), cmp.Compare(a.turn, b.turn), a.at.Compare(b.at))
	})
	for _, one := range p.pulls {
		place := spot(one.before)
		ranks[place]++
		place.Rank = ranks[place]
		p.order.Moves[one.at] = place
	}
}

// previous is the last stamped event that a stamped one's phone is known to have written before it.
func (x *Index) previous(id event.ID) (_ event.ID, has bool) {
	if id.Phone == 0 {
		return id, false
	}
	id.Counter--
	for range x.byPhone[id.Phone] { // forged links can make a ring
		b := x.boots[id.OfBoot()]
		if b == nil {
			break
		}
		if i, found := b.find(id.Counter); found {
			return id, true
		} else if i > 0 {
			id.Counter = b.stretches[i-1].To
			return id, true
		}
		id = b.after
	}
	return id, false
}
