package trust

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/sha512"

	"filippo.io/edwards25519"
)

// X25519 is the key in its Montgomery form, to which something can be encrypted.
func (k Key) X25519() (*ecdh.PublicKey, error) {
	point, err := new(edwards25519.Point).SetBytes(k[:])
	if err != nil {
		return nil, err
	}
	return ecdh.X25519().NewPublicKey(point.BytesMontgomery())
}

// X25519 is the private half of its key's X25519.
func (s Secret) X25519() (*ecdh.PrivateKey, error) {
	scalar := sha512.Sum512(ed25519.PrivateKey(s).Seed())
	return ecdh.X25519().NewPrivateKey(scalar[:32])
}
