package codec

import (
	"bytes"
	"encoding/binary"
	"math"
	"sync"

	"github.com/klauspost/compress/zstd"

	"lifeboat/internal/model/event"
)

// This file has the formats that need no model: bytes as they are, and the same under zstd.

const (
	minZipped  = 4 << 10 // below this zstd does not beat a model
	zstdWindow = 8 << 20
	// An encoder keeps memory the size of its window, and nearly all that is zipped fits this one.
	smallWindow = 256 << 10
)

// The options are constants, so neither constructor can fail.
var (
	smallZipper  = sync.OnceValue(func() *zstd.Encoder { return newZipper(smallWindow, 2) })
	largeZippers = sync.Pool{New: func() any { return newZipper(zstdWindow, 1) }}
	unzipper     = sync.OnceValue(func() *zstd.Decoder {
		r, _ := zstd.NewReader(nil, zstd.WithDecodeAllCapLimit(true), zstd.WithDecoderMaxWindow(zstdWindow))
		return r
	})
)

func newZipper(window, concurrency int) *zstd.Encoder {
	w, _ := zstd.NewWriter(nil, zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(concurrency),
		zstd.WithWindowSize(window), zstd.WithLowerEncoderMem(true),
		zstd.WithAllLitEntropyCompression(true)) // or base64, which has no repeats, stays as it is
	return w
}

func storeIndex(entries []event.Entry) []byte {
	data := append(make([]byte, 0, 1+96*len(entries)), stored)
	for _, e := range entries {
		e.Body = nil
		if e.Position == (event.Position{}) {
			data = e.Event.Append(data)
		} else {
			data = e.Append(data)
		}
	}
	return data
}

func loadIndex(data []byte, first event.Position, count int) ([]event.Entry, error) {
	data = Expand(data)
	if len(data) == 0 || data[0] != stored || count > len(data) {
		return nil, event.ErrMalformed
	}
	r := event.NewReader(data[1:])
	entries := make([]event.Entry, count)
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
	zipper := smallZipper()
	if len(data) > smallWindow {
		zipper, _ = largeZippers.Get().(*zstd.Encoder)
		defer largeZippers.Put(zipper)
	}
	packed := zipper.EncodeAll(data[1:], binary.AppendUvarint([]byte{zipped}, uint64(len(data)-1)))
	if len(packed) < len(data) {
		return packed
	}
	return data
}

// zipsFarWorse reports whether the first of many bodies show that zstd would take over twice the bytes of a model.
// That spares zipping them all, which is a tenth of the work of making a page.
func zipsFarWorse(entries []*event.Entry, size, modelled int) bool {
	if size < 2*smallWindow {
		return false
	}
	n := 0
	sampled := 0
	for ; sampled < smallWindow/2; n++ {
		sampled += len(entries[n].Body)
	}
	return int64(len(zip(storeBodies(entries[:n]))))*int64(size) > 2*int64(modelled)*int64(sampled)
}

// unzip returns a copy of what follows the first byte of stored data, or of what that was before zip.
func unzip(data []byte, limit int) ([]byte, error) {
	switch {
	case len(data) > 0 && data[0] == stored:
		return bytes.Clone(data[1:]), nil
	case len(data) == 0 || data[0] != zipped:
		return nil, event.ErrMalformed
	}
	size, frames, ok := cutUvarint(data[1:], math.MaxInt32)
	if !ok {
		return nil, event.ErrMalformed
	}
	if size > limit {
		return nil, ErrTooLarge
	}
	raw, err := unzipper().DecodeAll(frames, make([]byte, 0, size))
	if err != nil || len(raw) != size {
		return nil, event.ErrMalformed
	}
	return raw, nil
}

func loadBodies(data []byte, entries []*event.Entry, limit int) error {
	raw, err := unzip(Expand(data), min(limit, 1<<30)+binary.MaxVarintLen32*len(entries))
	if err != nil {
		return err
	}
	for _, e := range entries {
		body, rest, ok := cutBytes(raw)
		if !ok || len(body) > event.MaxPicture {
			return event.ErrMalformed
		}
		limit -= len(body)
		if limit < 0 {
			return ErrTooLarge
		}
		e.Body = body
		raw = rest
		if len(body) == 0 {
			e.Body = nil
		}
	}
	if len(raw) > 0 {
		return event.ErrMalformed
	}
	return nil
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

// cutBytes takes a length and that many bytes from the front of data.
func cutBytes(data []byte) (cut, rest []byte, ok bool) {
	n, rest, ok := cutUvarint(data, len(data))
	if !ok || n > len(rest) {
		return nil, nil, false
	}
	return rest[:n:n], rest[n:], true
}
