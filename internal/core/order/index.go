package order

import (
	"maps"
	"slices"

	"lifeboat/internal/model/event"
)

// An Index knows every stamp of every event.
type Index struct {
	boots    map[event.ID]*boot
	lones    map[uint64]lone // by boot
	byPhone  map[event.PhoneID][]*boot
	later    map[event.ID][]event.Position // second stamps
	found    map[event.PhoneID]exceptions
	dirty    map[event.PhoneID]bool // their exceptions must be worked out again
	keys     map[event.ID]bool      // the boots of outside writes that have more than one event
	revision uint64
	frozen   *Order
	recent   *boot

	placements     Placements
	unlinkedStamps map[event.PhoneID]map[event.Position]unlinkedStamp
}

// NewIndex makes an empty index.
func NewIndex() *Index {
	return &Index{
		boots: map[event.ID]*boot{}, lones: map[uint64]lone{}, byPhone: map[event.PhoneID][]*boot{}, later: map[event.ID][]event.Position{},
		found: map[event.PhoneID]exceptions{}, dirty: map[event.PhoneID]bool{}, keys: map[event.ID]bool{},
		unlinkedStamps: map[event.PhoneID]map[event.Position]unlinkedStamp{},
	}
}

func (x *Index) boot(id event.ID) *boot {
	id = id.OfBoot()
	if x.recent == nil || x.recent.id != id {
		x.recent = x.boots[id]
		if x.recent == nil {
			x.recent = &boot{id: id}
			x.boots[id] = x.recent
			x.byPhone[id.Phone] = append(x.byPhone[id.Phone], x.recent)
		}
	}
	return x.recent
}

// AddEntry notes all that an entry says of order: its stamp, its link, and any place that an import gave it.
func (x *Index) AddEntry(e *event.Entry) {
	x.Add(e.ID, e.Position)
	x.Link(e.ID, e.After)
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
	if !x.addLone(id, at) {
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
	case slices.Contains(x.later[id], at):
		return
	case at.Before(first):
		b.setFirst(id.Counter, at)
		x.addLater(id, first)
	default:
		x.addLater(id, at)
	}
	if id.Counter <= b.highest || at.Before(b.latest) || !b.tip {
		x.touch(id.Phone)
	}
	b.highest = max(b.highest, id.Counter)
	if b.latest.Before(at) {
		b.latest = at
	}
}

func (x *Index) addLater(id event.ID, at event.Position) {
	x.later[id] = append(x.later[id], at)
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
		b.after = after
		x.touch(id.Phone)
	}
}

func (x *Index) touch(phone event.PhoneID) {
	if phone != 0 { // writes that no phone made have no order among themselves
		x.dirty[phone] = true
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

// Stamps is every stamp of an event, the earliest first.
func (x *Index) Stamps(id event.ID) []event.Position {
	first, ok := x.First(id)
	if !ok {
		return nil
	}
	return append([]event.Position{first}, slices.SortedFunc(slices.Values(x.later[id]), event.Position.Compare)...)
}

// Twice is the events that have more than one stamp, in no order.
func (x *Index) Twice() []event.ID { return slices.Collect(maps.Keys(x.later)) }

// Order is the present exceptions to position order. Later changes to the index leave it alone.
func (x *Index) Order() *Order {
	for phone := range x.dirty {
		found := exceptionsOf(x.byPhone[phone], x.placements, ceilings(x.unlinkedStamps[phone], x.placements))
		if !found.equal(x.found[phone]) {
			x.found[phone] = found
			x.frozen = nil
			x.revision++
		}
	}
	clear(x.dirty)
	if x.frozen == nil {
		x.frozen = &Order{
			Seconds: map[event.Position]bool{}, Moves: map[event.Position]event.Place{}, Unplaced: map[event.ID]event.Position{}, Revision: x.revision,
			Again: map[event.Position][]event.Position{}, roots: map[event.ID]uint64{}, Placements: slices.Clone(x.placements),
		}
		for id := range x.later {
			stamps := x.Stamps(id)
			x.frozen.Again[stamps[0]] = stamps[1:]
			for _, at := range stamps[1:] {
				x.frozen.Seconds[at] = true
			}
		}
		for _, phone := range slices.Sorted(maps.Keys(x.found)) {
			found := x.found[phone]
			if found.forked || len(found.beginnings) > 0 {
				x.frozen.forks = append(x.frozen.forks, fork{phone, found.forked, found.beginnings})
			}
			maps.Copy(x.frozen.Moves, found.moves)
			maps.Copy(x.frozen.Unplaced, found.unplaced)
			maps.Copy(x.frozen.roots, found.roots)
		}
	}
	return x.frozen
}
