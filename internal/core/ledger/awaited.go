package ledger

import (
	"encoding/binary"
	"maps"
	"slices"

	"lifeboat/internal/model/event"
)

// awaited is the events that edges name, and that have no stamp here. A server never waits for one before it stamps the
// event that names it: the other may be in an outbox, in a page that is still to come, or destroyed.
type awaited struct {
	namedIn map[event.ID]event.Span // a page with an entry that names each; some may have come since
	checked int                     // how many were left when those were last taken out
	current Awaited
	stale   bool
}

// Awaited has, for each event that is named by an edge and has no stamp, a page that names it. It never changes.
type Awaited map[event.ID]event.Span

// NamedBy reports whether an event has an edge to any of them.
func (a Awaited) NamedBy(e *event.Event) bool {
	if len(a) > 0 {
		for id := range e.Fields.Edges() {
			if _, absent := a[id]; absent {
				return true
			}
		}
	}
	return false
}

// Sum is a checksum of which events they are.
func (a Awaited) Sum() (sum uint64) {
	const odd = 0x9e3779b97f4a7c15
	for id := range a {
		mixed := (id.Boot*odd ^ (uint64(id.Phone)<<32 | uint64(id.Counter))) * odd
		sum += mixed ^ mixed>>32
	}
	return sum
}

// Awaited is safe to keep, and to read on any goroutine. After pages have come it takes time in proportion to its size,
// which is large in the middle of a rebuild.
func (l *Ledger) Awaited() Awaited {
	if a := &l.awaited; a.stale {
		l.dropArrived()
		a.current, a.stale = maps.Clone(a.namedIn), false
	}
	return l.awaited.current
}

func (l *Ledger) dropArrived() {
	left := map[event.ID]event.Span{} // a map never shrinks
	for id, page := range l.awaited.namedIn {
		if !l.stamps.Has(id) {
			left[id] = page
		}
	}
	l.awaited.namedIn, l.awaited.checked = left, len(left)
}

func (l *Ledger) await(id event.ID, namedIn event.Span) {
	if l.stamps.Has(id) {
		return
	}
	if l.awaited.namedIn == nil {
		l.awaited.namedIn = map[event.ID]event.Span{}
	}
	l.awaited.namedIn[id] = namedIn
	l.awaited.stale = true
}

// followEdges takes an entry that has just been stamped.
func (l *Ledger) followEdges(e *event.Entry) {
	if _, named := l.awaited.namedIn[e.ID]; named {
		l.awaited.stale = true
	}
	for id := range e.Fields.Edges() {
		l.await(id, e.Position.Page())
	}
}

// followPagesEdges takes a page whose stamps have just been indexed.
func (l *Ledger) followPagesEdges(page event.Span, notes *pageNotes) {
	const worthChecking = 1 << 14
	for id := range notes.named {
		l.await(id, page)
	}
	a := &l.awaited
	a.stale = a.stale || len(a.namedIn) > 0
	if len(a.namedIn) > 2*a.checked+worthChecking {
		l.dropArrived()
	}
}

// namedCounters is the events of one boot that a page's edges name.
type namedCounters struct {
	_     struct{} `cbor:",toarray"`
	Phone event.PhoneID
	Boot  uint64
	Steps []byte // from each counter to the next, as uvarints
}

// named yields the events that a page's edges name.
func (n *pageNotes) named(yield func(event.ID) bool) {
	for _, boot := range n.Named {
		id := event.ID{Phone: boot.Phone, Boot: boot.Boot}
		for rest := boot.Steps; len(rest) > 0; {
			step, size := binary.Uvarint(rest)
			rest = rest[size:]
			if id.Counter += uint32(step); !yield(id) {
				return
			}
		}
	}
}

// packNamed sorts the ids.
func packNamed(ids []event.ID) (boots []namedCounters) {
	slices.SortFunc(ids, event.ID.Compare)
	var last event.ID
	for _, id := range slices.Compact(ids) {
		if len(boots) == 0 || id.OfBoot() != last.OfBoot() {
			boots = append(boots, namedCounters{Phone: id.Phone, Boot: id.Boot})
			last = id.OfBoot()
		}
		boot := &boots[len(boots)-1]
		boot.Steps = binary.AppendUvarint(boot.Steps, uint64(id.Counter-last.Counter))
		last = id
	}
	return boots
}

// Naming visits the entries of some pages with each awaited event that they name.
func (v *View) Naming(pages []event.Span, awaited Awaited, visit func(named event.ID, by *event.Entry)) error {
	var decoded []*decodedPage
	for _, page := range pages {
		decoded = append(decoded, v.decodedPageAt(page))
	}
	return v.each(decoded, func(e *event.Entry) {
		for id := range e.Fields.Edges() {
			if _, absent := awaited[id]; absent {
				visit(id, e)
			}
		}
	})
}
