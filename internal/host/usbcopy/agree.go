package usbcopy

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/sha512"

	"filippo.io/edwards25519"

	"lifeboat/internal/model/trust"
)

const privateCopyInfo = "lifeboat 1 private copy key"

// agree is a secret that only the holders of s and of the other key's secret can work out:
// HKDF-SHA-256 of the X25519 of the two keys, each taken to its Montgomery form.
func agree(s trust.Secret, other trust.Key) ([32]byte, error) {
	point, err := new(edwards25519.Point).SetBytes(other[:])
	if err != nil {
		return [32]byte{}, err
	}
	public, err := ecdh.X25519().NewPublicKey(point.BytesMontgomery())
	if err != nil {
		return [32]byte{}, err
	}
	scalar := sha512.Sum512(ed25519.PrivateKey(s).Seed())
	private, err := ecdh.X25519().NewPrivateKey(scalar[:32])
	if err != nil {
		return [32]byte{}, err
	}
	shared, err := private.ECDH(public)
	if err != nil {
		return [32]byte{}, err
	}
	secret, err := hkdf.Key(sha256.New, shared, nil, privateCopyInfo, 32)
	if err != nil {
		return [32]byte{}, err
	}
	return [32]byte(secret), nil
}
