package post

import (
	"bytes"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
)

const windowBytes = 32 << 10

// A NewsStream is one direction of one link, for what batches say besides their posts. That is mostly long lists which
// differ little from the last, so each is compressed with the end of the earlier ones as its dictionary. Both ends must
// therefore see every one, in order.
type NewsStream struct{ window []byte }

// Making a compressor costs far more than compressing a batch.
var compressors = sync.Pool{New: func() any {
	// It fails only for options that are out of range.
	w, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false), zstd.WithWindowSize(2*windowBytes),
		zstd.WithEncoderLevel(zstd.SpeedFastest)) // on batches this small, the default takes three times as long and saves nothing
	return w
}}

// Compress packs any bytes.
func (s *NewsStream) Compress(plain []byte) []byte {
	if len(plain) == 0 {
		return nil
	}
	var packed bytes.Buffer
	w, _ := compressors.Get().(*zstd.Encoder)
	defer compressors.Put(w)
	// The writer is in memory, so nothing here can fail.
	_ = w.ResetWithOptions(&packed, zstd.WithEncoderDictRaw(0, s.window))
	_, _ = w.Write(plain)
	_ = w.Close()
	s.slide(plain)
	return packed.Bytes()
}

// Expand undoes Compress.
func (s *NewsStream) Expand(packed []byte) ([]byte, error) {
	if len(packed) == 0 {
		return nil, nil
	}
	r, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(MaxBatchBytes), zstd.WithDecoderDictRaw(0, s.window))
	if err != nil {
		return nil, err
	}
	defer r.Close()
	plain, err := r.DecodeAll(packed, nil)
	if err != nil {
		return nil, ErrMalformed
	}
	s.slide(plain)
	return plain, nil
}

func (s *NewsStream) slide(plain []byte) {
	s.window = append(s.window, plain[max(0, len(plain)-windowBytes):]...)
	s.window = slices.Delete(s.window, 0, max(0, len(s.window)-windowBytes))
}
