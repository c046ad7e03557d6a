package post

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
)

const (
	// MaxBatchBytes bounds one batch, unpacked.
	MaxBatchBytes = 1 << 20
	maxBatchPosts = MaxBatchBytes / signatureBytes
	windowBytes   = 32 << 10
)

// A Stream is one direction of one link. A batch has too few posts to compress alone, so each is compressed with the end of
// the earlier ones as its dictionary. Both ends must therefore see every batch, in order.
type Stream struct {
	// Short keeps a quarter as much of the earlier batches. A sender may set it at any time, and a receiver if its sender always has.
	Short  bool
	window []byte
}

// Making a compressor costs far more than compressing a batch.
var compressors = sync.Pool{New: func() any {
	// It fails only for options that are out of range.
	w, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false), zstd.WithWindowSize(2*windowBytes),
		zstd.WithEncoderLevel(zstd.SpeedFastest)) // on batches this small, the default takes three times as long and saves nothing
	return w
}}

// Compress packs any bytes.
func (s *Stream) Compress(plain []byte) []byte {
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
func (s *Stream) Expand(packed []byte) ([]byte, error) {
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

func (s *Stream) slide(plain []byte) {
	keep := windowBytes
	if s.Short {
		keep /= 4
	}
	s.window = append(s.window, plain[max(0, len(plain)-keep):]...)
	s.window = slices.Delete(s.window, 0, max(0, len(s.window)-keep))
}

// Pack gives the signatures of some posts, which nothing can compress, and their writes, compressed each after its length.
func (s *Stream) Pack(posts []Post) (signatures, packed []byte) {
	var plain []byte
	for _, p := range posts {
		signatures = append(signatures, p[:signatureBytes]...)
		plain = append(binary.AppendUvarint(plain, uint64(len(p)-signatureBytes)), p[signatureBytes:]...)
	}
	return signatures, s.Compress(plain)
}

// Unpack undoes Pack. It does not check the posts.
func (s *Stream) Unpack(signatures, packed []byte) ([]Post, error) {
	posts, err := s.UnpackUnsigned(packed)
	if len(signatures) < len(posts)*signatureBytes {
		return nil, ErrMalformed
	}
	for i, p := range posts {
		copy(p[:signatureBytes], signatures[i*signatureBytes:])
	}
	return posts, err
}

// UnpackUnsigned is Unpack for a batch that was sent without its signatures. Those of its posts are blank.
func (s *Stream) UnpackUnsigned(packed []byte) (posts []Post, err error) {
	plain, err := s.Expand(packed)
	for len(plain) > 0 {
		size, n := binary.Uvarint(plain)
		if n <= 0 || size > uint64(len(plain)-n) || len(posts) == maxBatchPosts {
			return nil, ErrMalformed
		}
		end := n + int(size)
		posts = append(posts, slices.Concat(make(Post, signatureBytes), plain[n:end]))
		plain = plain[end:]
	}
	return posts, err
}
