package post

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

// MaxBytes is the size of the largest post.
const MaxBytes = 32 << 10

const signatureBytes = len(trust.Signature{})

// Why a post is refused.
var (
	ErrMalformed = errors.New("a malformed post")
	ErrForged    = errors.New("a post that its author did not sign")
)

// A Post is a signed write as it is sent.
type Post []byte

// Sign makes a post of one of an author's writes.
func Sign(site trust.Key, author trust.Secret, e *event.Event) Post {
	write := e.Append(nil)
	signature := author.Sign(trust.ForPost, slices.Concat(site[:], write))
	return slices.Concat(signature[:], write)
}

// Of puts together again the post of a write that has come apart from its signature.
func Of(signature trust.Signature, e *event.Event) Post { return e.Append(signature[:]) }

// Signature is that of a post that Sign has made.
func (p Post) Signature() trust.Signature { return trust.Signature(p[:signatureBytes]) }

// Event decodes the write. It does not check the signature.
func (p Post) Event() (event.Event, error) {
	if len(p) <= signatureBytes || len(p) > MaxBytes {
		return event.Event{}, ErrMalformed
	}
	r := event.NewReader(p[signatureBytes:])
	e := r.Event()
	if r.Close() != nil || e.ID.Phone == 0 || e.Check() != nil {
		return event.Event{}, ErrMalformed
	}
	return e, nil
}

// SignedBy reports whether a post that Event has decoded has the signature of a key.
func (p Post) SignedBy(site, author trust.Key) bool {
	return author.Signed(trust.ForPost, slices.Concat(site[:], p[signatureBytes:]), trust.Signature(p[:signatureBytes]))
}

// Mark identifies the write, with or without its signature.
func (p Post) Mark() uint64 { return p[signatureBytes:].Hash() }

// Hash identifies the post. Two different writes under one id have different hashes.
func (p Post) Hash() uint64 {
	sum := sha256.Sum256(p)
	return binary.BigEndian.Uint64(sum[:])
}
