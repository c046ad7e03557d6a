package directory

import (
	"crypto/hmac"
	"crypto/sha256"
	"slices"

	"golang.org/x/crypto/nacl/secretbox"
)

// Counts and snapshots name patients, and only servers read them. So their data is locked, and a lost phone tells nothing by it.
const (
	lockedMark = 1 // the data that releases up to 0.5.0 made begins a CBOR array
	nonceSize  = 24
)

// A Key locks parts. Every server of a site has the same, and no phone has it.
type Key [32]byte

func (k Key) mac(purpose byte, data []byte) [32]byte {
	h := hmac.New(sha256.New, k[:])
	h.Write([]byte{purpose})
	h.Write(data)
	return [32]byte(h.Sum(nil))
}

// lock takes its nonce from the data, so that it needs no randomness.
func (k Key) lock(data []byte) []byte {
	sum := k.mac('N', data)
	nonce := [nonceSize]byte(sum[:])
	return secretbox.Seal(append([]byte{lockedMark}, nonce[:]...), data, &nonce, new(k.mac('K', nil)))
}

// Unlock gives parts that can be decoded, and whose signatures no longer hold. One that it cannot open has no data.
func (k Key) Unlock(parts ...Part) []Part {
	parts = slices.Clone(parts)
	for i, p := range parts {
		if len(p.Data) > nonceSize && p.Data[0] == lockedMark {
			parts[i].Data, _ = secretbox.Open(nil, p.Data[1+nonceSize:], (*[nonceSize]byte)(p.Data[1:]), new(k.mac('K', nil)))
		}
	}
	return parts
}
