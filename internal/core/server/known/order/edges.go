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
	// waiting is the causes with an end here that has no stamp.
	waiting []Cause
	// furthest is the cause that names the highest counter here.
	furthest Cause
	fences   []Fence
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

// A Cause says that one event was written after another, though it may be stamped first.
type Cause struct{ Later, Earlier event.ID }

// Causes is those that an event tells of. Within a boot, counters give the order. An ordinary day's writes replace only
// stamped records, and are too many for the index to keep.
func Causes(e *event.Event) (causes []Cause) {
	if e.Fields == "" {
		return nil
	}
	if lost := e.Lost(); lost.Before.Counter != 0 { // as release 0.8.0 noted it
		causes = append(causes, Cause{lost.Before, e.ID})
		if lost.After.Counter != 0 {
			causes = append(causes, Cause{e.ID, lost.After})
		}
		if lost.Through.Counter != 0 {
			causes = append(causes, Cause{lost.Before, lost.Through})
		}
	}
	later := e.ID
	for _, id := range slices.Backward(e.Follows()) {
		causes, later = append(causes, Cause{later, id}), id
	}
	if e.Fields.WrittenWhile(event.NoServer|event.NamesUnstamped) || e.Fields.Get(event.TagShown) != "" {
		for id := range e.Fields.Edges() {
			if id.OfBoot() != e.ID.OfBoot() {
				causes = append(causes, Cause{e.ID, id})
			}
		}
	}
	return causes
}

// AddCause needs neither event to have a stamp.
func (x *Index) AddCause(c Cause) {
	x.addEdge(c)
	if named := x.laneOf(c.Earlier); c.Earlier.Counter >= named.furthest.Earlier.Counter {
		named.furthest = c
	}
}

func (x *Index) addEdge(c Cause) {
	l, added := x.edgeOf(c)
	if i, known := slices.BinarySearchFunc(l.edges, added, edge.compare); !known {
		l.edges = slices.Insert(l.edges, i, added)
		x.pulling.unfollowed = append(x.pulling.unfollowed, c)
	}
}

// removeCause is for one that a clock gave, and that later entries have gainsaid.
func (x *Index) removeCause(c Cause) {
	l, removed := x.edgeOf(c)
	l.edges = slices.DeleteFunc(l.edges, func(e edge) bool { return e == removed })
	x.pulling.void = true
}

func (x *Index) edgeOf(c Cause) (*lane, edge) {
	return x.laneOf(c.Later), edge{from: c.Later.Counter, to: c.Earlier.Counter, lane: x.laneOf(c.Earlier)}
}

func (x *Index) laneOf(id event.ID) *lane {
	l := x.lanes[id.OfBoot()]
	if l == nil {
		l = &lane{boot: id.OfBoot()}
		x.lanes[l.boot] = l
	}
	return l
}

// wake has the causes that wait for a boot's events followed again.
func (x *Index) wake(boot event.ID) {
	if l := x.lanes[boot]; l != nil {
		x.pulling.unfollowed, l.waiting = append(x.pulling.unfollowed, l.waiting...), nil
	}
}

// noteDependents is for new stamps of a boot. Whatever names or follows those events may now have more to pull.
func (x *Index) noteDependents(b *boot, s Stretch) {
	if len(x.lanes) == 0 {
		return
	}
	x.wake(b.id)
	if b.id.Phone == 0 {
		return
	}
	if s.To < b.highest {
		i, _ := b.find(s.To + 1)
		x.pulling.unfollowed = append(x.pulling.unfollowed, Cause{b.at(max(s.To+1, b.stretches[i].From)), b.at(s.To)})
	}
	if !b.tip { // a clone's boot can be linked to the middle of this one
		x.pulling.relinked[b.id] = true
	}
}

// followLinks does the same for the boots that are linked to one which has grown, or whose links are new.
func (x *Index) followLinks() {
	for parent := range x.pulling.relinked {
		for _, b := range x.byPhone[parent.Phone] {
			if b.after.OfBoot() != parent {
				continue
			}
			x.wake(b.id)
			if last, has := x.lastUpTo(b.after); has && len(b.stretches) > 0 {
				x.pulling.unfollowed = append(x.pulling.unfollowed, Cause{b.at(b.stretches[0].From), last})
			}
		}
	}
	clear(x.pulling.relinked)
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
