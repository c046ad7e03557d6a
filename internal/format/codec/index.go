package codec

import (
	"math"

	"lifeboat/internal/model/event"
)

// An author is one boot of one phone, and what it last wrote.
type author struct {
	id          event.ID
	group       int
	skew        int64
	time        int64 // less the skew
	seen, older event.Seen
	begun       bool
	named       uint32 // the counter that an edge last spelt out
	namedAt     int    // how many entries were left then
}

// An entryKind is a kind's name and the habits of its entries.
type entryKind struct {
	name      string
	essential odds
	size      int // how many entities its last entry had
	sameSize  odds
	slots     context

	firstField fieldHabits
}

// An indexCoder codes entries one by one, each field from the fields before it.
type indexCoder struct {
	*writer
	stamped bool
	plan    indexPlan // when encoding

	authors     lexicon[event.ID, author]
	last        symbol // the previous entry's author
	inRun       bool   // and it wrote the one before too
	sameAuthor  [2]odds
	nextCounter odds
	hasAfter    [2]odds
	ownAfter    odds

	counters, jumps, skews, groups tree

	kinds     lexicon[string, entryKind]
	kindNames class

	entityCoder
	timeCoder
	seenCoder
	fieldsCoder
}

// codeIndex fills in the entries when decoding, and does not change them when encoding.
func codeIndex(w *writer, format byte, first event.Position, entries []event.Entry) {
	if len(entries) == 0 {
		return
	}
	x := &indexCoder{writer: w, stamped: first != event.Position{}, kindNames: w.newClass()}
	x.typeNames = w.newClass()
	x.inGroup = w.newContext()
	if format == withFields {
		x.startFields(len(entries))
	}
	if !x.decoding {
		x.plan = planIndex(entries)
	}
	x.startClocks(&entries[0])
	for i := 0; i < len(entries) && !x.failed; i++ {
		e := &entries[i]
		if !x.decoding {
			e = new(*e)
		}
		e.Position = positionOf(first, i)
		x.left = len(entries) - i
		x.entry(e)
	}
}

func (x *indexCoder) entry(e *event.Entry) {
	a := x.author(e.ID)
	e.ID = a.id
	if x.flag(&x.hasAfter[one(e.ID.Counter == 1)], e.After != event.ID{}) {
		e.After = x.after(e.After, e.ID.Phone)
	}
	e.Time = x.time(e.Time, a)
	kind := x.kind(e.Kind)
	k := &x.kinds.values[kind]
	e.Kind = k.name
	if x.stamped {
		e.Stamped = x.stamp(e.Stamped, a.time)
		e.Essential = x.flag(&k.essential, e.Essential)
	}
	x.entities(e, a, k)
	e.Seen = x.seen(e, a)
	a.begun = true
	if x.withFields {
		e.Fields = x.fields(e, kind)
	}
}

// author codes an id, and returns its author with that id as the latest.
func (x *indexCoder) author(id event.ID) *author {
	isNew := false
	if len(x.authors.values) > 0 {
		x.inRun = x.flag(&x.sameAuthor[one(x.inRun)], id.OfBoot() == x.authors.values[x.last].id.OfBoot())
	}
	if !x.inRun {
		x.last, isNew = x.authors.code(x.model, id.OfBoot())
	}
	a := &x.authors.values[x.last]
	switch {
	case isNew:
		a.id = x.newID(id, event.PhoneID(x.bits(uint64(id.Phone), 32)))
		x.spend(8)
	case x.flag(&x.nextCounter, id.Counter == a.id.Counter+1):
		a.id.Counter++
	default:
		a.id.Counter = x.counter(x.near(&x.jumps, int64(id.Counter), int64(a.id.Counter)))
	}
	if !a.begun { // it is new, or only an edge has named it
		a.skew = x.integer(&x.skews, x.plan.skews[id.OfBoot()])
		a.group = x.count(&x.groups, x.plan.groups[id.Phone], maxGroups-1)
		a.time = x.latest
	}
	x.require(a.id.Counter != 0 || a.id == event.ID{})
	return a
}

func (x *indexCoder) counter(v int64) uint32 {
	x.require(v >= 0 && v <= math.MaxUint32)
	return uint32(v)
}

// newID codes the rest of an id whose phone is known.
func (x *indexCoder) newID(id event.ID, phone event.PhoneID) event.ID {
	x.require(id.Boot>>event.BootBits == 0)
	return event.ID{Phone: phone, Boot: x.bits(id.Boot, event.BootBits), Counter: x.counter(x.integer(&x.counters, int64(id.Counter)))}
}

// after codes an id that is nearly always of the author's own phone.
func (x *indexCoder) after(id event.ID, phone event.PhoneID) event.ID {
	if !x.flag(&x.ownAfter, id.Phone == phone) {
		phone = event.PhoneID(x.bits(uint64(id.Phone), 32))
	}
	id = x.newID(id, phone)
	x.require(id.Counter != 0)
	return id
}

func (x *indexCoder) kind(name string) symbol {
	s, isNew := x.kinds.code(x.model, name)
	if isNew {
		x.kinds.values[s] = entryKind{name: x.aside(name, x.kindNames), size: 1, slots: x.newContext()}
		x.spend(4)
	}
	return s
}
