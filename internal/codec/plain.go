package codec

import (
	"bytes"
	"encoding/binary"
	"sync"

	"github.com/klauspost/compress/zstd"

	"lifeboat/internal/event"
)

const (
	minZipped  = 4 << 10 // below this zstd does not beat a model
	zstdWindow = 8 << 20
)

// The options are constants, so neither constructor can fail.
var (
	zipper = sync.OnceValue(func() *zstd.Encoder {
		w, _ := zstd.NewWriter(nil, zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(2),
			zstd.WithWindowSize(zstdWindow), zstd.WithLowerEncoderMem(true))
		return w
	})
	unzipper = sync.OnceValue(func() *zstd.Decoder {
		r, _ := zstd.NewReader(nil, zstd.WithDecodeAllCapLimit(true), zstd.WithDecoderMaxWindow(zstdWindow))
		return r
	})
)

func storeIndex(entries []event.Entry) []byte {
	data := append(make([]byte, 0, 1+96*len(entries)), stored)
	for _, e := range entries {
		if e.Body = nil; e.Position == (event.Position{}) {
			data = e.Event.Append(data)
		} else {
			data = e.Append(data)
		}
	}
	return data
}

func loadIndex(data []byte, first event.Position, count int) ([]event.Entry, error) {
	if data[0] != stored || count > len(data) {
		return nil, event.ErrMalformed
	}
	r, entries := event.NewReader(data[1:]), make([]event.Entry, count)
	for i := range entries {
		e := &entries[i]
		if first == (event.Position{}) {
			e.Event = r.Event()
		} else {
			*e = r.Entry()
		}
		if e.Body != nil || e.Position != positionOf(first, i) {
			return nil, event.ErrMalformed
		}
	}
	if err := r.Close(); err != nil {
		return nil, err
	}
	return entries, nil
}

func positionOf(first event.Position, i int) event.Position {
	if first != (event.Position{}) {
		first.Seq += uint32(i)
	}
	return first
}

func storeBodies(entries []*event.Entry) []byte {
	data := append(make([]byte, 0, 1+bodyBytes(entries)+binary.MaxVarintLen32*len(entries)), stored)
	for _, e := range entries {
		data = append(binary.AppendUvarint(data, uint64(len(e.Body))), e.Body...)
	}
	return data
}

// zip compresses stored data, if that makes it smaller.
func zip(data []byte) []byte {
	packed := zipper().EncodeAll(data[1:], binary.AppendUvarint([]byte{zipped}, uint64(len(data)-1)))
	if len(packed) < len(data) {
		return packed
	}
	return data
}

// unzip returns a copy of what follows the first byte of stored data, or of what that was before zip.
func unzip(data []byte, limit int) ([]byte, error) {
	switch {
	case len(data) > 0 && data[0] == stored:
		return bytes.Clone(data[1:]), nil
	case len(data) == 0 || data[0] != zipped:
		return nil, event.ErrMalformed
	}
	size, n := binary.Uvarint(data[1:])
	if n <= 0 || size>>31 != 0 {
		return nil, event.ErrMalformed
	}
	if int(size) > limit {
		return nil, ErrTooLarge
	}
	raw, err := unzipper().DecodeAll(data[1+n:], make([]byte, 0, size))
	if err != nil || len(raw) != int(size) {
		return nil, event.ErrMalformed
	}
	return raw, nil
}

func loadBodies(data []byte, entries []*event.Entry, limit int) error {
	raw, err := unzip(data, min(limit, 1<<30)+binary.MaxVarintLen32*len(entries))
	if err != nil {
		return err
	}
	for _, e := range entries {
		n, rest, ok := cutUvarint(raw, event.MaxBody)
		if !ok || n > len(rest) {
			return event.ErrMalformed
		}
		if limit -= n; limit < 0 {
			return ErrTooLarge
		}
		if e.Body, raw = rest[:n:n], rest[n:]; n == 0 {
			e.Body = nil
		}
	}
	if len(raw) > 0 {
		return event.ErrMalformed
	}
	return nil
}
