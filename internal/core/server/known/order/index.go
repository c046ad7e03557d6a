package order

import (
	"maps"
	"slices"

	"lifeboat/internal/model/event"
)

// An Index knows every stamp of every event. Of those that have been filed, it keeps only the ends of each Stretch in memory.
type Index struct {
	boots    map[event.ID]*boot
	lones    map[uint64]lone // by boot
	byPhone  map[event.PhoneID][]*boot
	twice    map[event.ID][]event.Position // all the stamps, in order, of each event that has several
	found    map[event.PhoneID]exceptions
	dirty    map[event.PhoneID]bool // their exceptions must be worked out again
	keys     map[event.ID]bool      // the boots of outside writes that have more than one event
	added    map[event.PhoneID]int  // how often each has been given new stamps
	revision uint64
	frozen   *Order
	recent   *boot
	loader   loader

	lanes   map[event.ID]*lane // by boot
	pulling pulling
	byClock map[event.PhoneID][]Cause // see branches.go

	skips      []Skip
	skipsStale map[event.PhoneID]bool

	placements     Placements
	unlinkedStamps map[event.PhoneID]map[event.Position]unlinkedStamp
}

// NewIndex makes an empty index, in which nothing may be filed.
func NewIndex() *Index { return NewIndexOn(nil) }

// NewIndexOn makes an empty index that reads filed stamps from a source.
func NewIndexOn(source Source) *Index {
	return &Index{
		loader: loader{source: source}, added: map[event.PhoneID]int{},
		boots: map[event.ID]*boot{}, lones: map[uint64]lone{}, byPhone: map[event.PhoneID][]*boot{}, twice: map[event.ID][]event.Position{},
		found: map[event.PhoneID]exceptions{}, dirty: map[event.PhoneID]bool{}, keys: map[event.ID]bool{},
		unlinkedStamps: map[event.PhoneID]map[event.Position]unlinkedStamp{}, lanes: map[event.ID]*lane{},
		pulling: newPulling(), byClock: map[event.PhoneID][]Cause{}, skipsStale: map[event.PhoneID]bool{},
	}
}

func (x *Index) boot(id event.ID) *boot {
	id = id.OfBoot()
	if x.recent == nil || x.recent.id != id {
		x.recent = x.boots[id]
		if x.recent == nil {
			x.recent = &boot{id: id, loader: &x.loader}
			x.boots[id] = x.recent
			x.byPhone[id.Phone] = append(x.byPhone[id.Phone], x.recent)
		}
	}
	return x.recent
}

// AddEntry notes all that an entry says of order: its stamp, its link, its edges, its time, and any place that an import gave it.
func (x *Index) AddEntry(e *event.Entry) {
	x.addWithoutClock(e)
	x.AddEnds(e.ID, EndsOf(e))
}

func (x *Index) addWithoutClock(e *event.Entry) {
	x.Add(e.ID, e.Position)
	x.Link(e.ID, e.After)
	for _, cause := range Causes(&e.Event) {
		x.AddCause(cause)
	}
	if fence, has := FenceOf(e); has {
		x.AddFence(fence)
	}
	if check := e.Caller().KeyCheck; check != 0 {
		x.NoteKeyCheck(e.ID, check)
	}
	linkUnknown := e.ID.Phone != 0 && e.LinkUnknown()
	if linkUnknown && e.ID.Counter == 1 {
		x.Link(e.ID, event.Unlinked)
	}
	if place, placed := e.ImportedPlace(); placed {
		x.Place(e.ID, e.Position, place)
		if linkUnknown {
			x.noteUnlinkedStamp(e)
		}
	}
}

// Add notes a stamp, in any order and any number of times.
func (x *Index) Add(id event.ID, at event.Position) {
	if x.addLone(id, at) {
		x.wake(id.OfBoot())
	} else {
		x.addToBoot(id, at)
	}
}

func (x *Index) addToBoot(id event.ID, at event.Position) {
	b := x.boot(id)
	switch first := b.first(id.Counter); {
	case first == at:
		return
	case first.Seq == 0:
		b.setFirst(id.Counter, at)
		if id.Phone == 0 && b.highest != 0 {
			x.keys[b.id] = true
		}
	case slices.Contains(x.twice[id], at):
		return
	default:
		if at.Before(first) {
			b.setFirst(id.Counter, at)
			x.pulling.void = true
		}
		x.addSecond(id, first, at)
	}
	x.noteAdded(b, Stretch{From: id.Counter, To: id.Counter, Span: at.Span()})
}

// noteAdded has a phone's exceptions worked out again, unless some new stamps simply follow all its others.
func (x *Index) noteAdded(b *boot, s Stretch) {
	if s.From != b.highest+1 || s.Span.First().Before(b.latest) || !b.tip {
		x.touch(b.id.Phone)
	}
	x.noteDependents(b, s)
	x.added[b.id.Phone]++
	b.highest = max(b.highest, s.To)
	if b.latest.Before(s.Span.Last()) {
		b.latest = s.Span.Last()
	}
}

// addSecond makes a new list, since an Order may share the old one.
func (x *Index) addSecond(id event.ID, known, at event.Position) {
	stamps := append([]event.Position{known, at}, x.twice[id]...)
	slices.SortFunc(stamps, event.Position.Compare)
	x.twice[id] = slices.Compact(stamps)
	x.frozen = nil
}

// Link notes that the boot of an event began after another event of the same phone.
func (x *Index) Link(id, after event.ID) {
	if id.Phone == 0 {
		return
	}
	switch b := x.boot(id); {
	case event.LostLink(id, after) && !b.unlinked:
		b.unlinked = true
		x.touch(id.Phone)
	case after.Counter != 0 && after.Phone == id.Phone && b.after != after:
		x.pulling.void = x.pulling.void || b.after.Counter != 0
		if b.after = after; len(x.lanes) > 0 {
			x.pulling.relinked[after.OfBoot()] = true
		}
		x.touch(id.Phone)
	}
}

func (x *Index) touch(phone event.PhoneID) {
	if phone != 0 { // writes that no phone made have no order among themselves
		x.dirty[phone], x.skipsStale[phone] = true, true
	}
}

// First is an event's earliest stamp.
func (x *Index) First(id event.ID) (at event.Position, ok bool) {
	if b := x.boots[id.OfBoot()]; b != nil {
		at = b.first(id.Counter)
	} else if l, ok := x.loneOf(id); ok && l.counter == id.Counter {
		at = l.position()
	}
	return at, at.Seq != 0
}

// HasBoot reports whether any event of an id's boot is stamped.
func (x *Index) HasBoot(id event.ID) bool {
	_, isLone := x.loneOf(id)
	return isLone || x.boots[id.OfBoot()] != nil
}

// Has reports whether an event has a stamp. It never reads the source.
func (x *Index) Has(id event.ID) bool {
	if b := x.boots[id.OfBoot()]; b != nil {
		_, found := b.find(id.Counter)
		return found
	}
	l, isLone := x.loneOf(id)
	return isLone && l.counter == id.Counter
}

// Stamps is every stamp of an event, the earliest first.
func (x *Index) Stamps(id event.ID) []event.Position {
	if stamps := x.twice[id]; stamps != nil {
		return slices.Clone(stamps)
	}
	if first, ok := x.First(id); ok {
		return []event.Position{first}
	}
	return nil
}

// Twice is the events that have more than one stamp, in no order.
func (x *Index) Twice() []event.ID { return slices.Collect(maps.Keys(x.twice)) }

// Order is the present exceptions to position order. Later changes to the index leave it alone.
func (x *Index) Order() *Order {
	for phone := range x.dirty {
		found := exceptionsOf(x.byPhone[phone], x.placements, ceilings(x.unlinkedStamps[phone], x.placements))
		if !found.equal(x.found[phone]) {
			x.pulling.void = x.pulling.void || !maps.Equal(found.moves, x.found[phone].moves)
			x.found[phone] = found
			x.frozen = nil
			x.revision++
		}
		x.orderBranches(phone)
	}
	clear(x.dirty)
	given := x.frozen
	if x.frozen == nil {
		x.frozen = &Order{
			Seconds: map[event.Position]bool{}, moves: map[event.Position]event.Place{}, Revision: x.revision,
			Again: map[event.Position][]event.Position{}, Placements: slices.Clone(x.placements),
			pulls: x.pulling.pulls,
		}
		for id := range x.twice {
			stamps := x.Stamps(id)
			x.frozen.Again[stamps[0]] = stamps[1:]
			for _, at := range stamps[1:] {
				x.frozen.Seconds[at] = true
			}
		}
		for _, phone := range slices.Sorted(maps.Keys(x.found)) {
			found := x.found[phone]
			if found.branched() {
				x.frozen.forks = append(x.frozen.forks, fork{phone, found.forked, found.beginnings})
			}
			maps.Copy(x.frozen.moves, found.moves)
		}
	}
	if x.followCauses(x.frozen) {
		x.revision++
		x.frozen = new(*x.frozen)
		x.frozen.pulls, x.frozen.Revision = x.pulling.pulls, x.revision
	}
	if x.frozen != given {
		x.frozen.findUnplaced(x.found)
	}
	return x.frozen
}
