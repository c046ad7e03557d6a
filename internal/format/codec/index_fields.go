package codec

import (
	"math"
	"math/bits"
	"strings"

	"lifeboat/internal/model/event"
)

// How a field's value is given.
const (
	valueOfIDs     = iota // as a list of edges; only 0.7.0 wrote this
	valueOfNumbers        // as uvarints, each by its distance from the one in the last value of that tag
	valueOfBytes          // as it is
	valueOfNearIDs        // as a list of edges, each by its distance from the last that named its author
)

// maxMentionAge is how far back an id is sought among those that a chart has mentioned.
const maxMentionAge = 16

// A fieldsCoder codes events' fields. An id takes 14 bytes as it is stored, but an edge nearly always names a record
// that this chart has just mentioned, or a recent write of an author who is in the index anyway.
type fieldsCoder struct {
	withFields   bool
	habits       map[[2]uint32]*fieldHabits // by the kind's symbol and a tag
	numberHabits map[event.Tag]*numberHabits

	// A thread is the entries of one kind on one chart. Its mentions are their ids and those that their edges spelt out.
	threads  table[int32] // each one's latest mention, from 1
	mentions []mention

	neighbours

	edgeAuthors context
	edgeSteps   [2]tree // by whether that author has written in this index
	namedSteps  [8]tree // by how many entries ago that author was last named

	fieldBlock      strings.Builder
	all, valueBytes []byte // scratch
	ids             []event.ID
}

type mention struct {
	id     event.ID
	before int32
}

// fieldHabits is what one tag's field is usually like in entries of one kind, and what usually follows it.
type fieldHabits struct {
	next, way         int
	sameNext, sameWay odds
	nexts, ways       tree
	sizes             tree
	mentioned, own    [3]odds // these go by the id's place in its list
	neighbour         [3]odds
	ages              [3]tree
}

type numberHabits struct {
	last  [8]uint64
	steps [8]tree
}

func (x *indexCoder) startFields(entries int) {
	x.fieldsCoder = fieldsCoder{
		withFields: true, habits: map[[2]uint32]*fieldHabits{}, numberHabits: map[event.Tag]*numberHabits{},
		mentions: make([]mention, 0, entries+entries/4), edgeAuthors: x.newContext(),
	}
	x.threads.reset(entries / 2)
	x.charts.reset(entries / 16)
	x.written = make([]written, 0, entries)
}

// fields codes an entry's fields, each as its tag and its value, and then a tag of 0.
func (x *indexCoder) fields(e *event.Entry, kind symbol) event.Fields {
	thread := context(0).with(uint64(kind))
	if len(e.Entities) > 0 {
		thread = thread.withText(e.Entities[0].Key)
	}
	x.require(e.Fields.Valid())
	x.all = x.all[:0]
	h := &x.kinds.values[kind].firstField
	for last := 0; !x.failed; {
		tag, value := fieldAfter(e.Fields, last)
		if !x.flag(&h.sameNext, tag == h.next) {
			h.next = x.count(&h.nexts, tag, math.MaxUint8)
		}
		if h.next == 0 || !x.require(h.next > last) {
			break
		}
		last = h.next
		h = x.habitsOf(kind, last)
		x.fieldValue(h, event.Tag(last), value, thread, e)
		x.all = event.AppendField(x.all, event.Tag(last), x.valueBytes)
		x.require(len(x.valueBytes) > 0 && len(x.all) <= event.MaxFields)
	}
	x.mention(thread, e.ID)
	x.noteWritten(e)
	x.spend(len(x.all) / 32)
	if !x.decoding || len(x.all) == 0 {
		return e.Fields
	}
	return x.keepFields()
}

// keepFields copies x.all into a block that many entries share, which saves an allocation for each.
func (x *indexCoder) keepFields() event.Fields {
	const block = 2 << 10
	if x.fieldBlock.Cap()-x.fieldBlock.Len() < len(x.all) {
		x.fieldBlock.Reset()
		x.fieldBlock.Grow(min(block, len(x.all)*x.left))
	}
	from := x.fieldBlock.Len()
	x.fieldBlock.Write(x.all)
	return event.Fields(x.fieldBlock.String()[from:])
}

// fieldAfter returns the first field above a tag, or a tag of 0.
func fieldAfter(fields event.Fields, last int) (int, string) {
	for tag, value := range fields.All() {
		if int(tag) > last {
			return int(tag), value
		}
	}
	return 0, ""
}

func (x *indexCoder) habitsOf(kind symbol, tag int) *fieldHabits {
	key := [2]uint32{kind, uint32(tag)}
	h := x.habits[key]
	if h == nil {
		h = new(fieldHabits)
		x.habits[key] = h
		x.spend(4)
	}
	return h
}

// fieldValue codes a value, and leaves it in x.valueBytes.
func (x *indexCoder) fieldValue(h *fieldHabits, tag event.Tag, value string, thread context, e *event.Entry) {
	ids, areIDs := event.ParseEdges(x.ids[:0], value)
	var numbers []uint64
	var raw []byte
	way := valueOfNearIDs
	if !areIDs || tag != event.TagReplaces && tag != event.TagShown {
		way, raw = valueOfBytes, []byte(value)
		if parsed, ok := event.Numbers(nil, value); ok {
			way, numbers = valueOfNumbers, parsed
		}
	}
	if !x.flag(&h.sameWay, way == h.way) {
		h.way = x.count(&h.ways, way, valueOfNearIDs)
	}
	size := x.count(&h.sizes, [...]int{len(ids), len(numbers), len(value), len(ids)}[way], event.MaxFields)
	x.valueBytes = x.valueBytes[:0]
	var neighbour event.ID
	if h.way == valueOfNearIDs {
		neighbour = x.writtenBefore(e)
	}
	for i := 0; i < size && !x.failed; i++ {
		switch h.way {
		case valueOfIDs, valueOfNearIDs:
			id, place := itemOf(ids, i), min(i, len(h.ages)-1)
			if neighbour.Counter != 0 && x.flag(&h.neighbour[place], id == neighbour) {
				id, neighbour = neighbour, event.ID{}
			} else {
				id = x.edge(h, place, id, thread)
			}
			x.valueBytes = event.AppendEdge(x.valueBytes, id)
		case valueOfNumbers:
			x.valueBytes = event.AppendNumbers(x.valueBytes, x.fieldNumber(tag, i, itemOf(numbers, i)))
		default:
			x.valueBytes = append(x.valueBytes, byte(x.bits(uint64(itemOf(raw, i)), 8)))
		}
	}
	x.ids = ids
}

// itemOf returns what an encoder is to code next. A decoder has no list yet, and gets a zero.
func itemOf[T any](list []T, i int) (item T) {
	if i < len(list) {
		item = list[i]
	}
	return item
}

func (x *indexCoder) fieldNumber(tag event.Tag, i int, n uint64) uint64 {
	h := x.numberHabits[tag]
	if h == nil {
		h = new(numberHabits)
		x.numberHabits[tag] = h
		x.spend(4)
	}
	i %= len(h.last)
	h.last[i] = uint64(x.near(&h.steps[i], int64(n), int64(h.last[i])))
	return h.last[i]
}

// edge codes one id of a list.
func (x *indexCoder) edge(h *fieldHabits, place int, id event.ID, thread context) event.ID {
	at := x.threads.get(thread)
	age := -1
	if !x.decoding {
		age = x.ageOf(id, at)
	}
	if at == 0 || !x.flag(&h.mentioned[place], age >= 0) {
		id = x.spellEdge(&h.own[place], id, h.way == valueOfNearIDs)
		x.mention(thread, id)
		return id
	}
	for range x.count(&h.ages[place], age, maxMentionAge-1) {
		at = x.mentions[at-1].before
		if !x.require(at != 0) {
			return id
		}
	}
	x.require(x.mentions[at-1].id.Counter != 0)
	return x.mentions[at-1].id
}

// ageOf counts back from a thread's latest mention to one of an id. It returns -1 if there is none within reach.
func (x *indexCoder) ageOf(id event.ID, at int32) int {
	for age := 0; at != 0 && age < maxMentionAge; age++ {
		if x.mentions[at-1].id == id {
			return age
		}
		at = x.mentions[at-1].before
	}
	return -1
}

// spellEdge codes an id as one of the index's authors, and a distance from that author's latest counter. A backlog
// is stamped phone by phone, so there the counter that an edge last named is the better guess.
func (x *indexCoder) spellEdge(own *odds, id event.ID, nearNamed bool) event.ID {
	s, isNew := x.last, false
	if writer := &x.authors.values[s]; !x.flag(own, id.OfBoot() == writer.id.OfBoot()) {
		s, isNew = x.authors.code(x.model, id.OfBoot(), x.edgeAuthors.with(uint64(writer.group)))
	}
	a := &x.authors.values[s]
	if isNew {
		a.id = x.newID(id, event.PhoneID(x.bits(uint64(id.Phone), 32)))
		x.spend(8)
		id = a.id
	} else {
		steps, guess := &x.edgeSteps[one(a.begun)], a.id.Counter
		if nearNamed && a.named != 0 && s != x.last {
			steps, guess = &x.namedSteps[min(bits.Len(uint(a.namedAt-x.left)), len(x.namedSteps)-1)], a.named
		}
		counter := x.counter(x.near(steps, int64(id.Counter), int64(guess)))
		id = event.ID{Phone: a.id.Phone, Boot: a.id.Boot, Counter: counter}
	}
	a.named, a.namedAt = id.Counter, x.left
	x.require(id.Counter != 0)
	return id
}

func (x *indexCoder) mention(thread context, id event.ID) {
	x.threads.reserve()
	latest := x.threads.at(thread)
	x.mentions = append(x.mentions, mention{id: id, before: *latest})
	*latest = int32(len(x.mentions))
	x.spend(2)
}
