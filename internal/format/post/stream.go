package post

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"
	"sync"

	"github.com/klauspost/compress/flate"
)

const (
	// MaxBatchBytes bounds the posts of one batch, unpacked.
	MaxBatchBytes = 256 << 10
	windowBytes   = 8 << 10
)

// A Stream is one direction of one link. A batch has too few posts to compress alone, so each is deflated with the end of
// the earlier ones as its dictionary. Both ends must therefore see every batch, in order.
type Stream struct{ window []byte }

// Making a deflater costs far more than deflating a batch.
var deflaters = sync.Pool{New: func() any {
	w, _ := flate.NewWriter(nil, flate.BestCompression) // it fails only for a level that does not exist
	return w
}}

// Pack deflates some posts, each after its length. No posts give no bytes.
func (s *Stream) Pack(posts []Post) []byte {
	if len(posts) == 0 {
		return nil
	}
	var plain []byte
	for _, p := range posts {
		plain = append(binary.AppendUvarint(plain, uint64(len(p))), p...)
	}
	var packed bytes.Buffer
	w, _ := deflaters.Get().(*flate.Writer)
	defer deflaters.Put(w)
	w.ResetDict(&packed, s.window)
	// The writer is in memory, so nothing here can fail.
	_, _ = w.Write(plain)
	_ = w.Close()
	s.slide(plain)
	return packed.Bytes()
}

// Unpack undoes Pack. It does not check the posts.
func (s *Stream) Unpack(packed []byte) (posts []Post, err error) {
	if len(packed) == 0 {
		return nil, nil
	}
	plain, err := io.ReadAll(io.LimitReader(flate.NewReaderDict(bytes.NewReader(packed), s.window), MaxBatchBytes+1))
	if err != nil || len(plain) > MaxBatchBytes {
		return nil, ErrMalformed
	}
	s.slide(plain)
	for len(plain) > 0 {
		size, n := binary.Uvarint(plain)
		if n <= 0 || size <= uint64(signatureBytes) || size > uint64(len(plain)-n) {
			return nil, ErrMalformed
		}
		end := n + int(size)
		posts, plain = append(posts, slices.Clone(plain[n:end])), plain[end:]
	}
	return posts, nil
}

func (s *Stream) slide(plain []byte) {
	s.window = append(s.window, plain[max(0, len(plain)-windowBytes):]...)
	s.window = slices.Delete(s.window, 0, max(0, len(s.window)-windowBytes))
}
