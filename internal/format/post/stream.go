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
	// MaxBatchBytes bounds one batch, unpacked.
	MaxBatchBytes = 1 << 20
	windowBytes   = 32 << 10
)

// A Stream is one direction of one link. A batch has too few posts to compress alone, so each is deflated with the end of
// the earlier ones as its dictionary. Both ends must therefore see every batch, in order.
type Stream struct{ window []byte }

// Making a deflater costs far more than deflating a batch.
var deflaters = sync.Pool{New: func() any {
	w, _ := flate.NewWriter(nil, flate.BestCompression) // it fails only for a level that does not exist
	return w
}}

// Deflate packs any bytes.
func (s *Stream) Deflate(plain []byte) []byte {
	if len(plain) == 0 {
		return nil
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

// Inflate undoes Deflate.
func (s *Stream) Inflate(packed []byte) ([]byte, error) {
	if len(packed) == 0 {
		return nil, nil
	}
	plain, err := io.ReadAll(io.LimitReader(flate.NewReaderDict(bytes.NewReader(packed), s.window), MaxBatchBytes+1))
	if err != nil || len(plain) > MaxBatchBytes {
		return nil, ErrMalformed
	}
	s.slide(plain)
	return plain, nil
}

func (s *Stream) slide(plain []byte) {
	s.window = append(s.window, plain[max(0, len(plain)-windowBytes):]...)
	s.window = slices.Delete(s.window, 0, max(0, len(s.window)-windowBytes))
}

// Pack gives the signatures of some posts, which nothing can compress, and their writes, deflated each after its length.
func (s *Stream) Pack(posts []Post) (signatures, packed []byte) {
	var plain []byte
	for _, p := range posts {
		signatures = append(signatures, p[:signatureBytes]...)
		plain = append(binary.AppendUvarint(plain, uint64(len(p)-signatureBytes)), p[signatureBytes:]...)
	}
	return signatures, s.Deflate(plain)
}

// Unpack undoes Pack. It does not check the posts.
func (s *Stream) Unpack(signatures, packed []byte) (posts []Post, err error) {
	plain, err := s.Inflate(packed)
	for len(plain) > 0 {
		size, n := binary.Uvarint(plain)
		if n <= 0 || size > uint64(len(plain)-n) || len(signatures) < signatureBytes {
			return nil, ErrMalformed
		}
		end := n + int(size)
		posts = append(posts, slices.Concat(signatures[:signatureBytes], plain[n:end]))
		signatures, plain = signatures[signatureBytes:], plain[end:]
	}
	return posts, err
}
