package event

import (
	"encoding/binary"
	"math"
)

// A Reader takes canonical bytes apart. After the first fault every method returns zeros, and Close fails.
// Bodies share the memory that is being read.
type Reader struct {
	rest  []byte
	bad   bool
	names map[string]string
}

// NewReader reads from b.
func NewReader(b []byte) *Reader { return &Reader{rest: b} }

// More reports whether there is more to read.
func (r *Reader) More() bool { return len(r.rest) > 0 }

// Close fails if anything was malformed or is left over.
func (r *Reader) Close() error {
	if r.bad || r.More() {
		return ErrMalformed
	}
	return nil
}

func (r *Reader) fail() {
	r.rest = nil
	r.bad = true
}

func (r *Reader) uvarint(limit uint64) uint64 {
	v, n := binary.Uvarint(r.rest)
	if n <= 0 || v > limit {
		r.fail()
		return 0
	}
	r.rest = r.rest[n:]
	return v
}

func (r *Reader) varint() int64 {
	v := r.uvarint(math.MaxUint64)
	return int64(v>>1) ^ -int64(v&1)
}

func (r *Reader) take(n uint64) []byte {
	if n > uint64(len(r.rest)) {
		r.fail()
		return nil
	}
	b := r.rest[:n:n]
	r.rest = r.rest[n:]
	return b
}

func (r *Reader) fixed(n uint64) (v uint64) {
	for _, c := range r.take(n) {
		v = v<<8 | uint64(c)
	}
	return v
}

func (r *Reader) name() string {
	b := r.take(r.uvarint(MaxName))
	s, ok := r.names[string(b)]
	if !ok {
		if r.names == nil {
			r.names = map[string]string{}
		}
		s = string(b)
		r.names[s] = s
	}
	return s
}

func (r *Reader) id() (id ID) {
	id.Counter = uint32(r.uvarint(math.MaxUint32))
	if id.Counter != 0 {
		id.Phone = PhoneID(r.fixed(4))
		id.Boot = r.uvarint(1<<BootBits - 1)
	}
	return id
}

// Spans reads a set of positions.
func (r *Reader) Spans() Spans {
	n := r.uvarint(uint64(len(r.rest)) / 2)
	if n == 0 {
		return nil
	}
	out := make(Spans, n)
	var last Span
	for i := range out {
		step := r.uvarint(MaxSeq<<1 | 1)
		s := Span{Term: last.Term, From: last.To + uint32(step>>1)}
		ordered := i > 0 && step>>1 > 1
		if step&1 == 1 {
			s = Span{Term: Term(r.fixed(8)), From: uint32(step >> 1)}
			ordered = s.Term > last.Term
		}
		s.To = s.From + uint32(r.uvarint(MaxSeq))
		if !ordered || !s.Valid() {
			r.fail()
			return nil
		}
		out[i] = s
		last = s
	}
	return out
}

func (r *Reader) fields() Fields {
	f := Fields(r.take(r.uvarint(MaxFields)))
	if f == "" || !f.Valid() {
		r.fail()
		return ""
	}
	return f
}

// Event reads one event.
func (r *Reader) Event() (e Event) {
	e.ID = r.id()
	e.After = r.id()
	e.Time = r.varint()
	e.Kind = r.name()
	entities := r.uvarint(MaxEntities | hasFields)
	if entities&hasFields != 0 {
		entities -= hasFields
		e.Fields = r.fields()
	}
	if entities > MaxEntities {
		r.fail()
	}
	e.Entities = make([]Entity, entities)
	for i := range e.Entities {
		e.Entities[i] = Entity{Type: r.name(), Key: r.name()}
	}
	e.Seen = Seen{All: r.Spans(), Essential: r.Spans()}
	if n := r.uvarint(MaxPicture); n > 0 {
		e.Body = r.take(n)
	}
	return e
}

// Entry reads one entry.
func (r *Reader) Entry() (e Entry) {
	prefix := r.fixed(1)
	e.Position = Position{Term: Term(r.fixed(8)), Seq: uint32(r.uvarint(MaxSeq))}
	e.Stamped = r.varint()
	n := r.uvarint(MaxEntities<<1 | 1)
	e.Essential = n&1 == 1
	e.Counts = make([]uint32, n>>1)
	for i := range e.Counts {
		e.Counts[i] = uint32(r.uvarint(MaxSeq))
	}
	e.Event = r.Event()
	if prefix != entryPrefix || len(e.Counts) != len(e.Entities) {
		r.fail()
	}
	return e
}

// ReadEntries appends the entries in a stretch of canonical bytes.
func ReadEntries(entries []Entry, canonical []byte) ([]Entry, error) {
	r := NewReader(canonical)
	for r.More() {
		entries = append(entries, r.Entry())
	}
	return entries, r.Close()
}
