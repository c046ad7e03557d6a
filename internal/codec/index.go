package codec

import (
	"math"

	"lifeboat/internal/event"
)

// An author is one boot of one phone, and what it last wrote.
type author struct {
	id    event.ID
	group symbol
	skew  int64
	time  int64 // less the skew
	seen  event.Seen
	own   context
	begun bool
}

// A kindState is a kind's name and the habits of its entries.
type kindState struct {
	name      string
	essential odds
	size      int // how many entities its last entry had
	sameSize  odds
	slots     context
}

// An indexCoder codes entries one by one, each field from the fields before it.
type indexCoder struct {
	writer
	first   event.Position
	stamped bool

	authors      lexicon[event.ID, author]
	last         symbol // the previous entry's author
	inRun        bool
	sameAuthor   [2]odds
	nextCounter  odds
	hasAfter     [2]odds
	phones, runs tree
	jumps        tree
	counters     tree

	kinds    lexicon[string, kindState]
	kindName context
	sizes    tree

	entityCoder
	timeCoder
	seenCoder
}

func newIndexCoder(m *model, first event.Position) *indexCoder {
	x := &indexCoder{writer: newWriter(m, event.MaxName), first: first, stamped: first != event.Position{}}
	x.kindName, x.typeName, x.poolRoot = m.newContext(), m.newContext(), m.newContext()
	return x
}

func (x *indexCoder) entries(entries []event.Entry) {
	if !x.decoding {
		x.skews, x.groups = findSkews(entries), findGroups(entries)
	}
	x.start(entries)
	for i := range entries {
		e := entries[i]
		e.Position = positionOf(x.first, i)
		if x.entry(&e, len(entries)-i); x.failed {
			return
		}
		if x.decoding {
			entries[i] = e
		}
	}
}

func (x *indexCoder) entry(e *event.Entry, left int) {
	a := x.author(e.ID)
	e.ID = a.id
	if x.flag(&x.hasAfter[one(e.ID.Counter == 1)], e.After != event.ID{}) {
		e.After = x.after(e.After, e.ID.Phone)
	}
	x.times(e, a)
	k := x.kind(e.Kind)
	if e.Kind = k.name; x.stamped {
		e.Essential = x.flag(&k.essential, e.Essential)
	}
	x.entities(e, a, k, left)
	x.seen(e, a)
	a.begun = true
}

// author codes an id, and returns its author with that id as the latest.
func (x *indexCoder) author(id event.ID) *author {
	key, isNew := event.ID{Phone: id.Phone, Boot: id.Boot}, false
	if len(x.authors.values) > 0 {
		last := x.authors.values[x.last].id
		x.inRun = x.flag(&x.sameAuthor[one(x.inRun)], last.Phone == id.Phone && last.Boot == id.Boot)
	}
	if !x.inRun {
		x.last, isNew = x.authors.code(x.model, key)
	}
	a := &x.authors.values[x.last]
	switch {
	case isNew:
		a.id, a.own = x.newID(id), x.newContext()
		a.skew = x.integer(&x.skewSizes, x.skews[key])
		a.group = symbol(x.count(&x.groupNumbers, x.groups[id.Phone], maxGroups-1))
		x.spend(16)
	case x.flag(&x.nextCounter, id.Counter == a.id.Counter+1):
		a.id.Counter++
	default:
		a.id.Counter = x.uint32(x.near(&x.jumps, int64(id.Counter), int64(a.id.Counter)))
	}
	x.require(a.id.Counter != 0 || a.id == event.ID{})
	return a
}

func (x *indexCoder) uint32(v int64) uint32 {
	x.require(v >= 0 && v <= math.MaxUint32)
	return uint32(v)
}

func (x *indexCoder) newID(id event.ID) event.ID {
	x.require(id.Boot>>event.BootBits == 0)
	return event.ID{
		Phone:   event.PhoneID(x.uint32(x.integer(&x.phones, int64(id.Phone)))),
		Boot:    x.bits(id.Boot, event.BootBits),
		Counter: x.uint32(x.integer(&x.counters, int64(id.Counter))),
	}
}

// after codes an id that is nearly always of the author's own phone.
func (x *indexCoder) after(id event.ID, phone event.PhoneID) event.ID {
	x.require(id.Boot>>event.BootBits == 0)
	id = event.ID{
		Phone:   event.PhoneID(x.uint32(x.near(&x.runs, int64(id.Phone), int64(phone)))),
		Boot:    x.bits(id.Boot, event.BootBits),
		Counter: x.uint32(x.integer(&x.counters, int64(id.Counter))),
	}
	x.require(id.Counter != 0)
	return id
}

func (x *indexCoder) kind(name string) *kindState {
	s, isNew := x.kinds.code(x.model, name)
	k := &x.kinds.values[s]
	if isNew {
		*k = kindState{name: x.aside(name, x.kindName), size: 1, slots: x.newContext()}
		x.spend(8)
	}
	return k
}
