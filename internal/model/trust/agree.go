package trust

import (
	"crypto/hkdf"
	"crypto/sha256"
)

// Agree gives a key that is the same for both of two devices: X25519 between their keys, through HKDF.
func (s Secret) Agree(other Key, purpose Purpose) ([]byte, error) {
	private, err := s.X25519()
	if err != nil {
		return nil, err
	}
	public, err := other.X25519()
	if err != nil {
		return nil, err
	}
	secret, err := private.ECDH(public)
	if err != nil {
		return nil, err
	}
	return hkdf.Key(sha256.New, secret, nil, string(purpose), sha256.Size)
}
