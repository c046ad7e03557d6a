// Package codec packs runs of entries into few bytes. It is pure, deterministic and safe for concurrent use.
package codec

import (
	"encoding/binary"
	"errors"
	"sync"

	"github.com/klauspost/compress/zstd"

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

var (
	encoder = sync.OnceValue(func() *zstd.Encoder { w, _ := zstd.NewWriter(nil, zstd.WithEncoderCRC(false)); return w })
	decoder = sync.OnceValue(func() *zstd.Decoder {
		r, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(256<<20), zstd.WithDecoderConcurrency(0))
		return r
	})
)

func pack(raw []byte, effort Effort) []byte {
	if effort == Quick || len(raw) < 200 {
		return append([]byte{0}, raw...)
	}
	return encoder().EncodeAll(raw, []byte{1})
}

func unpack(data []byte) ([]byte, error) {
	switch {
	case len(data) == 0 || data[0] > 1:
		return nil, event.ErrMalformed
	case data[0] == 0:
		return append([]byte(nil), data[1:]...), nil
	}
	return decoder().DecodeAll(data[1:], nil)
}

// EncodeIndex packs all of the entries but their bodies and positions.
func EncodeIndex(entries []event.Entry, effort Effort) []byte {
	var raw []byte
	for _, e := range entries {
		e.Body = nil
		if e.Counts == nil {
			raw = e.Event.Append(raw)
		} else {
			raw = e.Append(raw)
		}
	}
	return pack(raw, effort)
}

// DecodeIndex unpacks count entries with consecutive positions from first, which is zero for unstamped events.
func DecodeIndex(data []byte, first event.Position, count int) ([]event.Entry, error) {
	raw, err := unpack(data)
	if err != nil || count < 0 || count > MaxEntries {
		return nil, event.ErrMalformed
	}
	r, entries := event.NewReader(raw), make([]event.Entry, count)
	for i := range entries {
		if first == (event.Position{}) {
			entries[i].Event = r.Event()
		} else {
			entries[i] = r.Entry()
			entries[i].Position = event.Position{Term: first.Term, Seq: first.Seq + uint32(i)}
		}
	}
	return entries, r.Close()
}

// EncodeBodies packs the entries' bodies.
func EncodeBodies(entries []*event.Entry, effort Effort) []byte {
	var raw []byte
	for _, e := range entries {
		raw = append(binary.AppendUvarint(raw, uint64(len(e.Body))), e.Body...)
	}
	return pack(raw, effort)
}

// DecodeBodies sets the bodies of the entries that were given to EncodeBodies. It fails once they pass limit bytes.
func DecodeBodies(data []byte, entries []*event.Entry, limit int) error {
	raw, err := unpack(data)
	if err != nil {
		return event.ErrMalformed
	}
	for _, e := range entries {
		n, k := binary.Uvarint(raw)
		if k <= 0 || n > uint64(len(raw)-k) {
			return event.ErrMalformed
		}
		if limit -= int(n); limit < 0 {
			return ErrTooLarge
		}
		end := k + int(n)
		e.Body, raw = raw[k:end:end], raw[end:]
	}
	return nil
}
