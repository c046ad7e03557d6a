package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"io"
	"slices"

	"lifeboat/internal/model/event"
)

// A layout sorts a page's entries by entity, and summarises them. It keeps its memory from one page to the next,
// so the summary's lists are valid only until then.
type layout struct {
	summary
	table    contents
	entities []event.Entity // in order of first appearance
	rows     []byte         // without their bodies, in order of position
	members  []member
	lists    []list // one for each entity
	byEntity map[event.Entity]int
	byBoot   map[event.ID]int
	byKind   map[string]int
	scratch  []byte
	writer   fileWriter
}

// A member is one row of a group, in a linked list. A next of zero ends the list.
type member struct {
	from, to, next uint32
	body           []byte
}

// A list is one entity's first and last members, and the number and bytes of them all.
type list struct {
	rowState
	first, last, length uint32
	size                int
	borrowed            uint32 // the bytes of the rows that it points to
}

// layBase readies a file of all of some entries.
func (y *layout) layBase(entries []*event.Entry, source uint64, options Options) {
	y.describe(entries)
	y.Source = source
	y.Notes = notesOf(entries, options)
	for _, e := range entries {
		key := y.keyOf(e)
		y.scratch = appendSeen(y.scratch[:0], e.Seen)
		shared := isShared(e)
		for i, entity := range e.Entities {
			if l := y.listOf(entity); shared && i > 0 {
				y.addPointer(l, e, y.byEntity[e.Entities[0]])
			} else {
				y.addMember(l, l.appendRow(y.rows, e, key, y.scratch), e.Body)
			}
		}
	}
	for _, l := range y.lists {
		y.table.Lengths = append(y.table.Lengths, l.length)
	}
	y.table.name(y.entities)
	if anyShared(entries) {
		for _, l := range y.lists {
			y.table.Borrowed = append(y.table.Borrowed, l.borrowed)
		}
	}
}

// laySupplement readies a file of the bodies that a base lacks. The entries are the base's own, so their groups come in
// the same order.
func (y *layout) laySupplement(entries []*event.Entry, b *base, inBase []bool, options Options) {
	y.describe(entries)
	y.Notes = pageNotes{Referred: referredIn(entries, options)}
	y.Base = b.name
	y.BaseFingerprint = b.fingerprint
	for i, e := range entries {
		for _, entity := range e.Entities {
			if l := y.listOf(entity); e.Body != nil && !inBase[i] {
				y.addMember(l, l.appendSeq(y.rows, e), e.Body)
			}
		}
	}
}

// describe starts a summary with what the entries add up to.
func (y *layout) describe(entries []*event.Entry) {
	y.reset()
	hash := sha256.New()
	y.scratch = append(y.scratch[:0], event.PagePrefix)
	for _, e := range entries {
		y.scratch = e.AppendHashed(y.scratch)
		if len(y.scratch) >= blockSize {
			hash.Write(y.scratch)
			y.scratch = y.scratch[:0]
		}
		y.Known = extended(y.Known, e.Position)
		if e.Body != nil {
			y.Held = extended(y.Held, e.Position)
		}
		if e.Body != nil || !e.Essential {
			y.Essential = extended(y.Essential, e.Position)
		}
		if e.IsPicture() {
			y.Pictures = extended(y.Pictures, e.Position)
		}
		if e.Detached() {
			y.Detached = extended(y.Detached, e.Position)
		}
	}
	hash.Write(y.scratch)
	hash.Sum(y.Fingerprint[:0])
}

// extended adds to a set of one term a position that is beyond it.
func extended(set event.Spans, at event.Position) event.Spans {
	if n := len(set) - 1; n >= 0 && set[n].To+1 == at.Seq {
		set[n].To++
		return set
	}
	return append(set, at.Span())
}

func (y *layout) reset() {
	if y.byEntity == nil {
		y.byEntity = map[event.Entity]int{}
		y.byBoot = map[event.ID]int{}
		y.byKind = map[string]int{}
	}
	y.summary = summary{pageState: pageState{Held: y.Held[:0]}, Authors: y.Authors[:0]}
	t := &y.table
	*t = contents{
		Ends: t.Ends[:0], Blocks: t.Blocks[:0], Lengths: t.Lengths[:0], Names: t.Names[:0], NameEnds: t.NameEnds[:0],
		Hashes: t.Hashes[:0], Places: t.Places[:0], Authors: t.Authors[:0],
	}
	y.entities = y.entities[:0]
	y.rows = y.rows[:0]
	y.members = append(y.members[:0], member{})
	y.lists = y.lists[:0]
	clear(y.byEntity)
	clear(y.byBoot)
	clear(y.byKind)
}

func (y *layout) listOf(entity event.Entity) *list {
	i, ok := y.byEntity[entity]
	if !ok {
		i = len(y.lists)
		y.byEntity[entity] = i
		y.entities = append(y.entities, entity)
		y.lists = append(y.lists, list{})
	}
	return &y.lists[i]
}

// addMember takes the layout's rows with one more appended, but for its body. That is the list's next.
func (y *layout) addMember(l *list, rows, body []byte) {
	y.link(l, binary.AppendUvarint(rows, uint64(len(body))), body)
}

func (y *layout) link(l *list, rows, body []byte) {
	n := uint32(len(y.members))
	y.members = append(y.members, member{from: uint32(len(y.rows)), to: uint32(len(rows)), body: body})
	l.size += len(rows) - len(y.rows) + len(body)
	y.rows = rows
	if l.first == 0 {
		l.first = n
	} else {
		y.members[l.last].next = n
	}
	l.last = n
	l.length++
}

// keyOf enters an entry's stamp, author and kind in the summary.
func (y *layout) keyOf(e *event.Entry) rowKey {
	i, ok := y.byBoot[e.ID.OfBoot()]
	if !ok {
		i = len(y.Authors)
		y.byBoot[e.ID.OfBoot()] = i
		y.Authors = slices.Grow(y.Authors, 1)[:i+1]
		y.Authors[i] = author{First: e.ID, Stamps: y.Authors[i].Stamps[:0], counter: e.ID.Counter}
		y.table.Authors = append(y.table.Authors, e.ID)
	}
	y.Authors[i].add(e)
	kind, ok := y.byKind[e.Kind]
	if !ok {
		kind = len(y.table.Kinds)
		y.byKind[e.Kind] = kind
		y.table.Kinds = append(y.table.Kinds, e.Kind)
	}
	return rowKey{author: i, kind: kind, first: y.Authors[i].First.Counter}
}

// write gives the file, and completes the summary.
func (y *layout) write(to io.Writer) error {
	w := &y.writer
	w.start(to, &y.table)
	for _, l := range y.lists {
		w.startGroup(l.size)
		for n := l.first; n != 0; n = y.members[n].next {
			m := &y.members[n]
			w.rows = append(w.rows, y.rows[m.from:m.to]...)
			w.rows = append(w.rows, m.body...)
		}
	}
	return w.finish(&y.summary)
}
