// Package codec packs runs of entries into few bytes. It is pure, deterministic and safe for concurrent use.
// The format is in docs/codec.md.
//
// Its domain is the entries that have canonical bytes: those that an event.Reader can read back. They all come back
// exactly, and a decoder makes no others, whatever it is given.
package codec

import (
	"encoding/binary"
	"errors"

	"lifeboat/internal/event"
)

// Effort says how hard an encoder works. Decoders read the output of either.
type Effort int

const (
	// Quick is for records that stay on one disk.
	Quick Effort = iota
	// Best is for all that crosses the air.
	Best
)

// MaxEntries is the most entries in one index.
const MaxEntries = 1 << 16

// ErrTooLarge is returned when bodies pass the decoder's limit.
var ErrTooLarge = errors.New("the bodies are larger than their limit")

// The first byte of all data names its format.
const (
	stored   = 1
	zipped   = 2
	modelled = 3
)

const (
	minModelled     = 256      // fewer bytes of bodies are not worth a model
	maxModelled     = 32 << 20 // bytes of bodies in one model
	maxModelledBody = 64 << 10
)

// EncodeIndex packs all of the entries but their bodies and positions. The positions are consecutive in one term,
// or all zero, for events that have no stamp.
func EncodeIndex(entries []event.Entry, effort Effort) []byte {
	if effort == Best && len(entries) > 1 {
		m := newModel(newEncoder([]byte{modelled}), 8*len(entries))
		defer m.release()
		newIndexCoder(m, entries[0].Position).entries(entries)
		if data := m.finish(); data != nil {
			return data
		}
	}
	return storeIndex(entries)
}

// DecodeIndex unpacks count entries with consecutive positions from first, which is zero for events with no stamp.
// Entries may share their Entities and Seen, which must not be changed.
func DecodeIndex(data []byte, first event.Position, count int) ([]event.Entry, error) {
	if len(data) == 0 || count < 0 || count > MaxEntries || int64(first.Seq)+int64(count)-1 > event.MaxSeq {
		return nil, event.ErrMalformed
	}
	if data[0] != modelled {
		return loadIndex(data, first, count)
	}
	m := newModel(newDecoder(data[1:]), len(data))
	defer m.release()
	entries := make([]event.Entry, count)
	if newIndexCoder(m, first).entries(entries); m.failed {
		return nil, event.ErrMalformed
	}
	return entries, nil
}

// EncodeBodies packs the entries' bodies.
func EncodeBodies(entries []*event.Entry, effort Effort) []byte {
	size := bodyBytes(entries)
	if effort == Quick || size < minModelled {
		return storeBodies(entries)
	}
	data := modelBodies(entries)
	if data != nil && (len(data) < size/4 || len(data) < size && size < minZipped) {
		return data
	}
	if plain := zip(storeBodies(entries)); data == nil || len(plain) <= len(data) {
		return plain
	}
	return data
}

// DecodeBodies sets the bodies of the entries that were given to EncodeBodies. It fails once they pass limit bytes.
func DecodeBodies(data []byte, entries []*event.Entry, limit int) error {
	if len(data) == 0 || data[0] != modelled {
		return loadBodies(data, entries, limit)
	}
	size, data, ok := cutUvarint(data[1:], maxModelled)
	if size > limit {
		return ErrTooLarge
	}
	apart, data, ok2 := cutUvarint(data, len(data))
	if !ok || !ok2 || apart > len(data) {
		return event.ErrMalformed
	}
	m := newModel(newDecoder(data[apart:]), len(data))
	defer m.release()
	b := newBodyCoder(m, size, nil)
	var large []*event.Entry
	var isLarge odds
	for _, e := range entries {
		if m.flag(&isLarge, false) {
			large = append(large, e)
		} else if e.Body = b.bytes(b.body(e)); !m.require(len(e.Body) <= maxModelledBody) {
			break
		}
	}
	if m.failed || len(b.out) != size {
		return event.ErrMalformed
	}
	if len(large) == 0 {
		return nil
	}
	return loadBodies(data[:apart], large, limit-size)
}

// modelBodies returns nil if the bodies are too much for a model. Large ones are zipped apart.
func modelBodies(entries []*event.Entry) []byte {
	var small, large []*event.Entry
	size := 0
	for _, e := range entries {
		if len(e.Body) > maxModelledBody || size+len(e.Body) > maxModelled {
			large = append(large, e)
		} else {
			small, size = append(small, e), size+len(e.Body)
		}
	}
	if size < minModelled {
		return nil
	}
	m := newModel(newEncoder(nil), size/8)
	defer m.release()
	s := newSurvey(small)
	s.plan(m)
	b := newBodyCoder(m, size, s)
	var isLarge odds
	for _, e := range entries {
		if !m.flag(&isLarge, b.done == len(small) || small[b.done] != e) && !m.failed {
			b.body(e)
		}
	}
	coded := m.finish()
	if coded == nil {
		return nil
	}
	var apart []byte
	if len(large) > 0 {
		apart = zip(storeBodies(large))
	}
	data := binary.AppendUvarint(binary.AppendUvarint([]byte{modelled}, uint64(size)), uint64(len(apart)))
	return append(append(data, apart...), coded...)
}

func bodyBytes(entries []*event.Entry) (n int) {
	for _, e := range entries {
		n += len(e.Body)
	}
	return n
}

// cutUvarint takes a number, which may not pass limit, from the front of data.
func cutUvarint(data []byte, limit int) (v int, rest []byte, ok bool) {
	got, n := binary.Uvarint(data)
	if n <= 0 || got > uint64(limit) {
		return 0, nil, false
	}
	return int(got), data[n:], true
}
