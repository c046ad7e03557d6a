package trust

import (
	"crypto/hmac"
	"crypto/sha256"

	"golang.org/x/crypto/nacl/secretbox"
)

const nonceSize = 24

// A SharedKey encrypts with NaCl's secret box. The nonce is an HMAC of the plaintext, so it needs no randomness, and the
// same plaintext always gives the same bytes.
type SharedKey [32]byte

// Derive gives an independent key for each purpose and context.
func (k SharedKey) Derive(purpose byte, context []byte) SharedKey {
	h := hmac.New(sha256.New, k[:])
	h.Write([]byte{purpose})
	h.Write(context)
	return SharedKey(h.Sum(nil))
}

// Encrypt appends the nonce and the box to out.
func (k SharedKey) Encrypt(out, plain []byte) []byte {
	sum := k.Derive('N', plain)
	nonce := [nonceSize]byte(sum[:])
	return secretbox.Seal(append(out, nonce[:]...), plain, &nonce, k.boxKey())
}

// Decrypt reports false for bytes that are damaged, or were encrypted with another key.
func (k SharedKey) Decrypt(data []byte) (plain []byte, ok bool) {
	if len(data) < nonceSize {
		return nil, false
	}
	return secretbox.Open(nil, data[nonceSize:], (*[nonceSize]byte)(data), k.boxKey())
}

func (k SharedKey) boxKey() *[32]byte { return new([32]byte(k.Derive('K', nil))) }
