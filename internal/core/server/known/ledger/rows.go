package ledger

import (
	"bytes"
	"encoding/binary"

	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store"
)

// A row of a base is one entry of its group's entity. Its numbers are varints, and most are differences from the row
// before it:
//
//	flags, sequence number, stamp, author, counter, time, kind, counts, [after], [fields], seen, body
//
// The author and the kind are places in the table of contents. An entry of several entities names each beside its count.
// A row of a supplement is a sequence number and a body.
const (
	isEssential = 1 << iota
	hasSeveral  // entities
	hasAfter
	isPointer // to a shared row (shared.go)
	hasFields
)

// A rowState is what a group's next row is counted from.
type rowState struct {
	seq, count uint32
	stamped    int64
}

// A rowKey is the places of an entry's author and kind in the table of contents, and that author's first counter.
type rowKey struct {
	author, kind int
	first        uint32
}

// appendRow adds all of an entry's row but its body.
func (s *rowState) appendRow(b []byte, e *event.Entry, key rowKey, seen []byte) []byte {
	var flags byte
	if e.Essential {
		flags |= isEssential
	}
	if len(e.Entities) > 1 {
		flags |= hasSeveral
	}
	if e.After.Counter != 0 {
		flags |= hasAfter
	}
	if e.Fields != "" {
		flags |= hasFields
	}
	b = s.appendSeq(append(b, flags), e)
	b = binary.AppendVarint(b, e.Stamped-s.stamped)
	s.stamped = e.Stamped
	b = binary.AppendUvarint(b, uint64(key.author))
	b = binary.AppendUvarint(b, uint64(e.ID.Counter-key.first))
	b = binary.AppendVarint(b, e.Time-e.Stamped*1000)
	b = binary.AppendUvarint(b, uint64(key.kind))
	if flags&hasSeveral == 0 {
		b = binary.AppendUvarint(b, uint64(e.Counts[0]-s.count))
		s.count = e.Counts[0]
	} else {
		b = appendSeveral(b, e)
	}
	if flags&hasAfter != 0 {
		b = binary.AppendUvarint(b, uint64(e.After.Phone))
		b = binary.AppendUvarint(b, e.After.Boot)
		b = binary.AppendUvarint(b, uint64(e.After.Counter))
	}
	if flags&hasFields != 0 {
		b = appendBytes(b, string(e.Fields))
	}
	return appendBytes(b, seen)
}

func (s *rowState) appendSeq(b []byte, e *event.Entry) []byte {
	b = binary.AppendUvarint(b, uint64(e.Position.Seq-s.seq))
	s.seq = e.Position.Seq
	return b
}

func appendSeveral(b []byte, e *event.Entry) []byte {
	b = binary.AppendUvarint(b, uint64(len(e.Entities)))
	for i, entity := range e.Entities {
		b = appendBytes(appendBytes(b, entity.Type), entity.Key)
		b = binary.AppendUvarint(b, uint64(e.Counts[i]))
	}
	return b
}

func appendBytes[T string | []byte](b []byte, v T) []byte {
	return append(binary.AppendUvarint(b, uint64(len(v))), v...)
}

// A rowReader takes one group after another apart. The entries that it gives share their lists with each other, and
// their bodies with the rows. After a fault it gives zeros, and err says so.
type rowReader struct {
	rowState
	rest   []byte
	bad    bool
	entity []event.Entity // the group's
	counts []uint32       // not yet given out
	seen   map[string]event.Seen
	names  map[string]string
	// The last Seen, as it is in the rows and parsed.
	lastRaw  []byte
	lastSeen event.Seen
	// skipSeen leaves each entry's Seen empty, for a caller who has no use for it.
	skipSeen bool
}

func (r *rowReader) start(rows []byte, entity []event.Entity) {
	r.rowState = rowState{}
	r.rest = rows
	r.entity = entity
}

func (r *rowReader) more() bool { return len(r.rest) > 0 }

func (r *rowReader) fail() {
	r.rest = nil
	r.bad = true
}

func (r *rowReader) err() error {
	if r.bad {
		return store.ErrDamaged
	}
	return nil
}

func (r *rowReader) uvarint() uint64 {
	if len(r.rest) > 0 && r.rest[0] < 0x80 {
		v := r.rest[0]
		r.rest = r.rest[1:]
		return uint64(v)
	}
	v, n := binary.Uvarint(r.rest)
	if n <= 0 {
		r.fail()
		return 0
	}
	r.rest = r.rest[n:]
	return v
}

func (r *rowReader) varint() int64 {
	v := r.uvarint()
	return int64(v>>1) ^ -int64(v&1)
}

// bytes gives nil for none, as an entry does for a body that is not held.
func (r *rowReader) bytes() []byte {
	n := r.uvarint()
	if n > uint64(len(r.rest)) {
		r.fail()
	}
	if r.bad || n == 0 {
		return nil
	}
	b := r.rest[:n:n]
	r.rest = r.rest[n:]
	return b
}

// head reads the start of a row of a base, which says where the entry belongs.
func (r *rowReader) head() (flags uint64, seq uint32) {
	flags = r.uvarint()
	r.seq += uint32(r.uvarint())
	return flags, r.seq
}

// next reads a whole row of a base. Of a pointer it gives only the sequence number, and the place of the group that has the rest.
func (r *rowReader) next(e *event.Entry, b *contents) (place uint32, elsewhere bool) {
	flags, seq := r.head()
	if flags&isPointer != 0 {
		e.Position.Seq = seq
		return uint32(r.uvarint()), true
	}
	r.entry(e, flags, b)
	return 0, false
}

// entry reads the rest of a row that is no pointer.
func (r *rowReader) entry(e *event.Entry, flags uint64, b *contents) {
	r.stamped += r.varint()
	author := r.uvarint()
	counter := uint32(r.uvarint())
	time := r.varint()
	kind := r.uvarint()
	if author >= uint64(len(b.Authors)) || kind >= uint64(len(b.Kinds)) {
		r.fail()
		return
	}
	e.Position = event.Position{Term: b.term, Seq: r.seq}
	e.Stamped = r.stamped
	e.Essential = flags&isEssential != 0
	e.ID = b.Authors[author]
	e.ID.Counter += counter
	e.Time = time + r.stamped*1000
	e.Kind = b.Kinds[kind]
	r.entities(e, flags)
	e.After = event.ID{}
	if flags&hasAfter != 0 {
		e.After = event.ID{Phone: event.PhoneID(r.uvarint()), Boot: r.uvarint(), Counter: uint32(r.uvarint())}
	}
	e.Fields = ""
	if flags&hasFields != 0 {
		e.Fields = event.Fields(r.bytes())
	}
	e.Seen = r.readSeen()
	e.Body = r.bytes()
}

func (r *rowReader) entities(e *event.Entry, flags uint64) {
	if flags&hasSeveral == 0 {
		r.count += uint32(r.uvarint())
		e.Entities = r.entity
		e.Counts = r.newCounts(1)
		e.Counts[0] = r.count
		return
	}
	n := min(r.uvarint(), event.MaxEntities)
	e.Entities = make([]event.Entity, n)
	e.Counts = r.newCounts(int(n))
	for i := range e.Entities {
		e.Entities[i] = event.Entity{Type: r.name(), Key: r.name()}
		e.Counts[i] = uint32(r.uvarint())
	}
}

func (r *rowReader) newCounts(n int) []uint32 {
	if len(r.counts) < n {
		r.counts = make([]uint32, max(n, 64))
	}
	counts := r.counts[:n:n]
	r.counts = r.counts[n:]
	return counts
}

// name shares the memory of those that it has lately given.
func (r *rowReader) name() string {
	const mostNames = 8192
	b := r.bytes()
	name, ok := r.names[string(b)]
	if !ok {
		if r.names == nil || len(r.names) >= mostNames {
			r.names = map[string]string{}
		}
		name = string(b)
		r.names[name] = name
	}
	return name
}

func appendSeen(b []byte, seen event.Seen) []byte {
	if len(seen.All)+len(seen.Essential) == 0 {
		return b
	}
	return seen.Essential.Append(seen.All.Append(b))
}

// readSeen parses each distinct value once. An author's changes only when it syncs.
func (r *rowReader) readSeen() event.Seen {
	b := r.bytes()
	if b == nil || r.skipSeen {
		return event.Seen{}
	}
	if bytes.Equal(b, r.lastRaw) {
		return r.lastSeen
	}
	seen, ok := r.seen[string(b)]
	if !ok {
		sets := event.NewReader(b)
		seen = event.Seen{All: sets.Spans(), Essential: sets.Spans()}
		if sets.Close() != nil {
			r.fail()
		}
	}
	if !ok && r.lastRaw != nil { // many groups have only one value, and need no map
		if r.seen == nil {
			r.seen = map[string]event.Seen{}
		}
		r.seen[string(b)] = seen
	}
	r.lastRaw = b
	r.lastSeen = seen
	return seen
}

// body reads a row of a supplement.
func (r *rowReader) body() (seq uint32, body []byte) {
	r.seq += uint32(r.uvarint())
	return r.seq, r.bytes()
}
