package codec_test

import "lifeboat/internal/model/event"

// This file is the twin's "Modelled index".

type author struct {
	id          event.ID
	skew, time  int64
	group       uint64
	seen, older event.Seen
	begun       bool
	named       uint32
	namedAt     int
}

type kind struct {
	name  string
	size  int
	slots uint64
}

type entityType struct {
	name string
	keys int
}

type pool struct {
	entityType
	entities []*entity
}

type entity struct {
	key   string
	count uint32
}

type indexTwin struct {
	*twin
	fieldsTwin
	stamped              bool
	kindNames, typeNames int
	inGroup              uint64
	latest, stamp        int64
	author               *author
	r                    int    // the last answer to sameAuthor
	bases                [2]int // the last, for each r
	authors              []*author
	kinds                []*kind
	pools                []*pool
	types                []entityType
	terms                []event.Term
	newest               event.Seen
	spelt                []uint32 // the bounds given by way 3
}

func twinIndex(data []byte, first event.Position, count int) []event.Entry {
	if data[0] == 1 {
		return twinStoredIndex(data[1:], first.Seq > 0, count)
	}
	t := newTwin(3, data[1:])
	x := &indexTwin{twin: t, stamped: first.Seq > 0, kindNames: t.class(), typeNames: t.class(), inGroup: t.fresh(), latest: t.integer("start")}
	if x.stamped {
		x.stamp = x.latest/1000 + x.integer("start")
	}
	if data[0] == 5 {
		x.fieldsTwin = fieldsTwin{edgeAuthors: x.fresh(), habits: map[string]int{}, numbers: map[[2]int]uint64{}, mentions: map[uint64][]event.ID{}}
		x.charts = map[uint64][]event.Event{}
	}
	entries := make([]event.Entry, count)
	for i := range entries {
		if x.stamped {
			entries[i].Position = event.Position{Term: first.Term, Seq: first.Seq + uint32(i)}
		}
		x.entry(&entries[i])
	}
	return entries
}

func (x *indexTwin) entry(e *event.Entry) {
	x.nextAuthor()
	a := x.author
	e.ID = a.id
	if x.flag("hasAfter", a.id.Counter == 1) {
		phone := uint64(a.id.Phone)
		if !x.flag("ownAfter") {
			phone = x.bits(32)
		}
		e.After = x.id(phone)
	}
	x.nextTime()
	e.Time = a.time + a.skew
	k, kindSymbol := chosen(x.stream, &x.kinds, "kinds", func() *kind { return &kind{x.text(x.kindNames), 1, x.fresh()} })
	e.Kind = k.name
	if x.stamped {
		x.nextStamp(a.time)
		e.Stamped = x.stamp
		e.Essential = x.flag("essential", k.slots)
	}
	if !x.flag("sameSize", k.slots) {
		k.size = x.count("sizes")
	}
	for i := range k.size {
		x.nextEntity(e, with(k.slots, uint64(i)))
	}
	switch {
	case x.flag("sameSeen", a.begun):
	case x.flag("olderSeen"):
		a.seen, a.older = a.older, a.seen
	default:
		a.older = a.seen
		a.seen = event.Seen{All: x.set("all", a.seen.All, e.Position), Essential: x.set("essential set", a.seen.Essential, e.Position)}
		x.newest = a.seen
	}
	e.Seen = a.seen
	a.begun = true
	if x.edgeAuthors != 0 {
		e.Fields = x.fields(e, kindSymbol)
	}
}

func (x *indexTwin) newAuthor() *author { return &author{id: x.id(x.bits(32))} }

func (x *indexTwin) id(phone uint64) event.ID {
	return event.ID{Phone: event.PhoneID(phone), Boot: x.bits(48), Counter: uint32(x.integer("counters"))}
}

func (x *indexTwin) nextAuthor() {
	known := len(x.authors)
	if known > 0 {
		x.r = iverson(x.flag("sameAuthor", x.r))
	}
	if x.r == 0 {
		x.author, _ = chosen(x.stream, &x.authors, "authors", x.newAuthor)
	}
	switch {
	case len(x.authors) > known:
	case x.flag("nextCounter"):
		x.author.id.Counter++
	default:
		x.author.id.Counter += uint32(x.integer("jumps"))
	}
	if a := x.author; !a.begun {
		*a = author{id: a.id, skew: x.integer("skews"), group: uint64(x.count("groups")), time: x.latest, seen: x.newest, named: a.named, namedAt: a.namedAt}
	}
}

func (x *indexTwin) nextTime() {
	base := 2
	if b := x.bases[x.r]; x.flag("usual", x.r, b) {
		base = 0
	} else if x.flag("other", x.r, b) {
		base = 1
	}
	x.bases[x.r] = base
	times := [2][3]int64{{x.latest, x.author.time, x.stamp * 1000}, {x.author.time, x.latest, x.stamp * 1000}}
	x.author.time = times[x.r][base] + x.integer("gaps", x.r, base)
	if x.r == 0 {
		x.latest = x.author.time
	}
}

func (x *indexTwin) nextStamp(t int64) {
	switch ahead := t - x.stamp*1000; {
	case !x.flag("ticked", min(max(ahead/125+8, 0), 23)):
	case 0 <= ahead && ahead < 3_600_000:
		x.stamp = max(x.stamp+1, t/1000) + x.integer("ticks", 0)
	default:
		x.stamp += x.integer("ticks", 1)
	}
}

func (x *indexTwin) nextEntity(e *event.Entry, slot uint64) {
	newPool := func() *pool {
		t, _ := chosen(x.stream, &x.types, "types", func() entityType { return entityType{x.text(x.typeNames), x.class()} })
		return &pool{entityType: t}
	}
	p, number := chosen(x.stream, &x.pools, "pools", newPool, with(slot, x.author.group), with(x.inGroup, x.author.group))
	known := len(p.entities)
	it, _ := chosen(x.stream, &p.entities, name("entities", number), func() *entity { return &entity{key: x.text(p.keys)} })
	e.Entities = append(e.Entities, event.Entity{Type: p.name, Key: it.key})
	switch {
	case !x.stamped:
		return
	case len(p.entities) > known:
		it.count = uint32(x.count("firstCounts"))
	case x.flag("nextCount"):
		it.count++
	default:
		it.count = uint32(x.count("countJumps"))
	}
	e.Counts = append(e.Counts, it.count)
}

func (x *indexTwin) set(set string, old event.Spans, at event.Position) (spans event.Spans) {
	if x.flag(set, "same") {
		return old
	}
	n := x.count(set, "sizes")
	for i := range n {
		s := event.Span{Term: at.Term}
		if i < len(old) {
			s = old[i]
		}
		if !x.flag(set, "sameTerm") {
			s.Term, _ = chosen(x.stream, &x.terms, "terms", func() event.Term { return event.Term(x.bits(64)) })
		}
		size := uint32(1) << (s.Term & 15)
		s.From = 1 + x.bound(name(set, i == n-1, "from"), s.From-1, at.Seq, size)
		s.To = x.bound(name(set, i == n-1, "to"), s.To, at.Seq, size)
		spans = append(spans, s)
	}
	return spans
}

func (x *indexTwin) bound(edge string, old, seq, size uint32) uint32 {
	switch x.count(edge, "ways") {
	case 0:
		return old
	case 1:
		return x.spelt[len(x.spelt)-(1+x.count(edge, "ages"))]
	case 2:
		return (seq/size + uint32(x.integer(edge, "pages"))) * size
	}
	x.spelt = append(x.spelt, seq+uint32(x.integer(edge, "distances")))
	return x.spelt[len(x.spelt)-1]
}
