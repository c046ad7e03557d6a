package codec_test

import (
	"encoding/binary"

	"lifeboat/internal/model/event"
)

// This file is the twin's stored index, which is the "Canonical bytes" of package event's doc.

type canonicalReader struct{ data []byte }

func twinStoredIndex(data []byte, stamped bool, count int) []event.Entry {
	r := &canonicalReader{data}
	entries := make([]event.Entry, count)
	for i := range entries {
		if stamped {
			r.stamp(&entries[i])
		}
		r.event(&entries[i].Event)
	}
	return entries
}

func (r *canonicalReader) stamp(e *event.Entry) {
	r.take(1) // 'E'
	e.Position.Term = r.term()
	e.Position.Seq = uint32(r.uv())
	e.Stamped = r.sv()
	n := r.uv()
	e.Essential = n%2 == 1
	for range n / 2 {
		e.Counts = append(e.Counts, uint32(r.uv()))
	}
}

func (r *canonicalReader) event(e *event.Event) {
	e.ID = r.id()
	e.After = r.id()
	e.Time = r.sv()
	e.Kind = r.text()
	n := r.uv()
	if n >= 64 {
		n -= 64
		e.Fields = event.Fields(r.text())
	}
	for range n {
		e.Entities = append(e.Entities, event.Entity{Type: r.text(), Key: r.text()})
	}
	e.Seen.All = r.spans()
	e.Seen.Essential = r.spans()
	r.text() // the empty body
}

func (r *canonicalReader) id() (id event.ID) {
	id.Counter = uint32(r.uv())
	if id.Counter != 0 {
		id.Phone = event.PhoneID(binary.BigEndian.Uint32(r.take(4)))
		id.Boot = r.uv()
	}
	return id
}

func (r *canonicalReader) spans() (spans event.Spans) {
	var span event.Span
	for range r.uv() {
		if n := r.uv(); n%2 == 1 {
			span.From = uint32(n / 2)
			span.Term = r.term()
		} else {
			span.From = span.To + uint32(n/2)
		}
		span.To = span.From + uint32(r.uv())
		spans = append(spans, span)
	}
	return spans
}

func (r *canonicalReader) term() event.Term { return event.Term(binary.BigEndian.Uint64(r.take(8))) }

func (r *canonicalReader) text() string { return string(r.take(int(r.uv()))) }

func (r *canonicalReader) uv() uint64 {
	v, size := binary.Uvarint(r.data)
	r.take(size)
	return v
}

func (r *canonicalReader) sv() int64 {
	v, size := binary.Varint(r.data)
	r.take(size)
	return v
}

func (r *canonicalReader) take(n int) []byte {
	taken := r.data[:n]
	r.data = r.data[n:]
	return taken
}
