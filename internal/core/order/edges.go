package order

import (
	"cmp"
	"slices"
	"sort"

	"lifeboat/internal/model/event"
)

// With no server, staff are shown each other's records through hubs, and their own writes name those by edges. The next
// server stamps all of them phone by phone, as they come. This file keeps the edges, and pull.go follows them.

// A lane is the edges from one boot's events. A boot that is only named has one too, with no edges.
type lane struct {
	boot  event.ID
	edges []edge // in order
	reach uint32 // the highest counter at either end of any edge
}

// An edge leads from a counter of its own lane to one of another. A long outage has hundreds of thousands, so it is small.
type edge struct {
	from, to uint32
	lane     *lane
}

func (e edge) named() event.ID { return e.lane.at(e.to) }

func (e edge) compare(other edge) int {
	return cmp.Or(cmp.Compare(e.from, other.from), e.named().Compare(other.named()))
}

func (l *lane) at(counter uint32) event.ID {
	return event.ID{Phone: l.boot.Phone, Boot: l.boot.Boot, Counter: counter}
}

// Causes is the records that an event names, and that could be stamped after it. Within a boot, counters give the order.
// An ordinary day's writes replace only stamped records, and are too many for the index to keep.
func Causes(e *event.Event) []event.ID {
	if !e.Fields.WrittenWhile(event.NoServer|event.NamesUnstamped) && e.Fields.Get(event.TagShown) == "" {
		return nil
	}
	return slices.DeleteFunc(slices.Collect(e.Fields.Edges()), func(id event.ID) bool { return id.OfBoot() == e.ID.OfBoot() })
}

// Follows notes that the author of an event had been shown another, which need not have a stamp.
func (x *Index) Follows(id, named event.ID) {
	l, added := x.laneReaching(id), edge{from: id.Counter, to: named.Counter, lane: x.laneReaching(named)}
	if i, known := slices.BinarySearchFunc(l.edges, added, edge.compare); !known {
		l.edges = slices.Insert(l.edges, i, added)
		x.pullsStale = true
	}
}

func (x *Index) laneReaching(id event.ID) *lane {
	l := x.lanes[id.OfBoot()]
	if l == nil {
		l = &lane{boot: id.OfBoot()}
		x.lanes[l.boot] = l
	}
	l.reach = max(l.reach, id.Counter)
	return l
}

// noteStamped has the edges followed again if new stamps of a boot, from a counter on, could be at or before either end of one.
func (x *Index) noteStamped(boot event.ID, from uint32) {
	if l := x.lanes[boot]; l != nil && from <= l.reach {
		x.pullsStale = true
	}
}

// edgesFrom gives one event's edges.
func (x *Index) edgesFrom(id event.ID) []edge {
	l := x.lanes[id.OfBoot()]
	if l == nil {
		return nil
	}
	start := sort.Search(len(l.edges), func(i int) bool { return l.edges[i].from >= id.Counter })
	end := start
	for end < len(l.edges) && l.edges[end].from == id.Counter {
		end++
	}
	return l.edges[start:end]
}

// lastUpTo gives an event if it has a stamp, or else the last with one that its phone is known to have written before it.
// The counter may be 0.
func (x *Index) lastUpTo(id event.ID) (_ event.ID, has bool) {
	if id.Phone == 0 { // outside writes have no order among themselves
		return id, x.Has(id)
	}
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
