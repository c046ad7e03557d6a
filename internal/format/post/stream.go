package post

import (
	"slices"

	"lifeboat/internal/format/predict"
)

// MaxBatchBytes bounds one batch, unpacked.
const MaxBatchBytes = 1 << 20

// A Stream is the posts that go one way on one link. A batch has too few to compress alone, so each is packed by what the
// earlier ones have taught. Both ends must therefore see every batch, in order.
type Stream struct {
	// Short has both ends use an eighth of the memory. A sender may change it at any time. A receiver ignores it.
	Short  bool
	writes predict.Stream
}

// Pack gives the signatures of some posts, which nothing can compress, and their writes, packed.
func (s *Stream) Pack(posts []Post) (signatures, packed []byte) {
	if len(posts) == 0 {
		return nil, nil
	}
	var writes [][]byte
	for _, p := range posts {
		signatures, writes = append(signatures, p[:signatureBytes]...), append(writes, p[signatureBytes:])
	}
	return signatures, s.writes.Pack(writes, s.Short)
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
	if len(packed) == 0 {
		return nil, nil
	}
	writes, err := s.writes.Unpack(packed, MaxBatchBytes, signatureBytes)
	if err != nil {
		return nil, ErrMalformed
	}
	for _, write := range writes {
		posts = append(posts, slices.Concat(make(Post, signatureBytes), write))
	}
	return posts, nil
}
