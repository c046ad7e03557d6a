package event

import (
	"crypto/sha256"
	"encoding/hex"
)

// A Hash is a SHA-256 sum.
type Hash [sha256.Size]byte

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText gives the hash in hexadecimal.
func (h Hash) MarshalText() ([]byte, error) { return []byte(h.String()), nil }

// UnmarshalText reads what MarshalText wrote.
func (h *Hash) UnmarshalText(text []byte) error {
	if hex.DecodedLen(len(text)) != len(h) {
		return ErrMalformed
	}
	_, err := hex.Decode(h[:], text)
	return err
}

// The first byte of each hash input says what the hash is for.
const (
	entryPrefix = 'E'
	chainPrefix = 'C'
)

// Digest is SHA-256 of an entry's canonical bytes.
func Digest(canonical []byte) Hash { return sha256.Sum256(canonical) }

// Link extends a chain, which starts at the zero hash: SHA-256('C' ‖ head ‖ digest).
func Link(head, digest Hash) Hash {
	var b [1 + 2*len(head)]byte
	b[0] = chainPrefix
	copy(b[1:], head[:])
	copy(b[1+len(head):], digest[:])
	return sha256.Sum256(b[:])
}
