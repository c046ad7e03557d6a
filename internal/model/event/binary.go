package event

import (
	"encoding/binary"
	"errors"
)

// ErrMalformed is returned for bytes that no encoder here could have written.
var ErrMalformed = errors.New("malformed record")

// Append adds the entry's canonical bytes, which start with the prefix of its digest.
func (e *Entry) Append(b []byte) []byte { return e.Event.Append(e.appendStamp(b)) }

func (e *Entry) appendStamp(b []byte) []byte {
	b = binary.BigEndian.AppendUint64(append(b, entryPrefix), uint64(e.Position.Term))
	b = binary.AppendUvarint(b, uint64(e.Position.Seq))
	b = binary.AppendVarint(b, e.Stamped)
	essential := uint64(0)
	if e.Essential {
		essential = 1
	}
	b = binary.AppendUvarint(b, uint64(len(e.Counts))<<1|essential)
	for _, c := range e.Counts {
		b = binary.AppendUvarint(b, uint64(c))
	}
	return b
}

// hasFields is added to an event's count of entities if its fields follow that.
const hasFields = 64

// Append adds the event's canonical bytes.
func (e *Event) Append(b []byte) []byte {
	b = e.After.append(e.ID.append(b))
	b = appendBytes(binary.AppendVarint(b, e.Time), e.Kind)
	if e.Fields == "" {
		b = binary.AppendUvarint(b, uint64(len(e.Entities)))
	} else {
		b = appendBytes(binary.AppendUvarint(b, uint64(len(e.Entities))|hasFields), string(e.Fields))
	}
	for _, entity := range e.Entities {
		b = appendBytes(appendBytes(b, entity.Type), entity.Key)
	}
	return appendBytes(e.Seen.Essential.Append(e.Seen.All.Append(b)), e.Body)
}

func (id ID) append(b []byte) []byte {
	b = binary.AppendUvarint(b, uint64(id.Counter))
	if id.Counter == 0 {
		return b
	}
	return binary.AppendUvarint(binary.BigEndian.AppendUint32(b, uint32(id.Phone)), id.Boot)
}

func appendBytes[T string | []byte](b []byte, v T) []byte {
	return append(binary.AppendUvarint(b, uint64(len(v))), v...)
}

// Append adds the set's canonical bytes: a count, then for each span its distance from the one before
// (doubled, plus one if a term follows) and its length less one.
func (a Spans) Append(b []byte) []byte {
	b = binary.AppendUvarint(b, uint64(len(a)))
	var last Span
	for _, s := range a {
		if s.Term != last.Term {
			b = binary.BigEndian.AppendUint64(binary.AppendUvarint(b, uint64(s.From)<<1|1), uint64(s.Term))
		} else {
			b = binary.AppendUvarint(b, uint64(s.From-last.To)<<1)
		}
		b = binary.AppendUvarint(b, uint64(s.To-s.From))
		last = s
	}
	return b
}

// MarshalBinary gives the set's canonical bytes.
func (a Spans) MarshalBinary() ([]byte, error) { return a.Append(nil), nil }

// UnmarshalBinary reads a set, and refuses one that is not in order.
func (a *Spans) UnmarshalBinary(b []byte) error {
	r := NewReader(b)
	*a = r.Spans()
	return r.Close()
}
