package ledger

import (
	"encoding/binary"
	"iter"
	"slices"

	"lifeboat/internal/core/server/known/order"
	"lifeboat/internal/model/event"
)

// awaited is the events that others name, and that have no stamp here. A server never waits for one before it stamps the
// event that names it: the other may be in an outbox, in a page that is still to come, or destroyed.
type awaited struct {
	namedIn map[event.ID]naming // some may have come since
	checked int                 // how many were left when those were last taken out
	current Awaited
	edition int // of the test that picked those
	stale   bool
}

// A naming says where an event is named.
type naming struct {
	page   event.Span
	byEdge bool // and not only in a body
}

// Awaited has, for each event that another names and that has no stamp, a page that names it. It never changes.
type Awaited map[event.ID]event.Span

// namedBy gives those of them that an event names, by an edge or in its body.
func (a Awaited) namedBy(e *event.Event, options Options) []event.ID {
	if len(a) == 0 {
		return nil
	}
	return slices.DeleteFunc(slices.AppendSeq(options.referredBy(e), e.Fields.Edges()), func(id event.ID) bool {
		_, absent := a[id]
		return !absent
	})
}

func (o Options) referredBy(e *event.Event) []event.ID {
	if o.Refers == nil || e.Body == nil {
		return nil
	}
	return o.Refers(e.Kind, e.Body)
}

// Skips is the index's.
func (l *Ledger) Skips() []order.Skip { return l.stamps.Skips() }

// SkipUpTo is the index's.
func (l *Ledger) SkipUpTo(last event.ID, next event.Position) (_ order.Skip, skipped bool) {
	return l.stamps.SkipUpTo(last, next)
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

// Awaited gives those that pass a test, whose edition must change whenever its answers may. The result is safe to keep, and to
// read on any goroutine. After pages have come it takes time in proportion to its size, which is large in the middle of a rebuild.
func (l *Ledger) Awaited(edition int, counts func(id event.ID, byEdge bool) bool) Awaited {
	if a := &l.awaited; a.stale || a.edition != edition {
		l.dropArrived()
		a.current, a.edition, a.stale = Awaited{}, edition, false
		for id, named := range a.namedIn {
			if counts(id, named.byEdge) {
				a.current[id] = named.page
			}
		}
	}
	return l.awaited.current
}

func (l *Ledger) dropArrived() {
	left := map[event.ID]naming{} // a map never shrinks
	for id, named := range l.awaited.namedIn {
		if !l.stamps.Has(id) {
			left[id] = named
		}
	}
	l.awaited.namedIn, l.awaited.checked = left, len(left)
}

func (l *Ledger) await(id event.ID, page event.Span, byEdge bool) {
	if l.stamps.Has(id) {
		return
	}
	if l.awaited.namedIn == nil {
		l.awaited.namedIn = map[event.ID]naming{}
	}
	l.awaited.namedIn[id] = naming{page, byEdge || l.awaited.namedIn[id].byEdge}
	l.awaited.stale = true
}

// followEdges takes an entry that has just been stamped.
func (l *Ledger) followEdges(e *event.Entry) {
	if _, named := l.awaited.namedIn[e.ID]; named {
		l.awaited.stale = true
	}
	for id := range e.Fields.Edges() {
		l.await(id, e.Position.Page(), true)
	}
	for _, id := range l.files.options.referredBy(&e.Event) {
		l.await(id, e.Position.Page(), false)
	}
}

// followPagesEdges takes a page whose stamps have just been indexed.
func (l *Ledger) followPagesEdges(page event.Span, notes *pageNotes) {
	const worthChecking = 1 << 14
	for id := range unpackNamed(notes.Named) {
		l.await(id, page, true)
	}
	for id := range unpackNamed(notes.Referred) {
		l.await(id, page, false)
	}
	a := &l.awaited
	a.stale = a.stale || len(a.namedIn) > 0
	if len(a.namedIn) > 2*a.checked+worthChecking {
		l.dropArrived()
	}
}

// namedCounters is the events of one boot that a page's entries name.
type namedCounters struct {
	_     struct{} `cbor:",toarray"`
	Phone event.PhoneID
	Boot  uint64
	Steps []byte // from each counter to the next, as uvarints
}

func unpackNamed(boots []namedCounters) iter.Seq[event.ID] {
	return func(yield func(event.ID) bool) {
		for _, boot := range boots {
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
		for _, id := range awaited.namedBy(&e.Event, v.files.options) {
			visit(id, e)
		}
	})
}
