package usbcopy

import (
	"crypto/hkdf"
	"crypto/sha256"

	"lifeboat/internal/model/trust"
)

const privateCopyInfo = "lifeboat 1 private copy key"

// agree is a secret that only the holders of s and of the other key's secret can work out:
// HKDF-SHA-256 of the X25519 of the two keys, each taken to its Montgomery form.
func agree(s trust.Secret, other trust.Key) ([32]byte, error) {
	public, err := other.X25519()
	if err != nil {
		return [32]byte{}, err
	}
	private, err := s.X25519()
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
