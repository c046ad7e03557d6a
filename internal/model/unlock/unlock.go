package unlock

import (
	"crypto/hkdf"
	"crypto/sha256"

	"lifeboat/internal/model/trust"
)

// A Secret is the same on every phone and server of a site.
type Secret [32]byte

// A Key opens the secrets on one server's disk.
type Key [32]byte

// KeyOf is the key of the server that has the given public key.
func (s Secret) KeyOf(server trust.Key) Key {
	return Key(derive(s[:], "unlock key "+string(server[:]), len(Key{})))
}

func derive(secret []byte, use string, length int) []byte {
	key, _ := hkdf.Expand(sha256.New, secret, "lifeboat 1 "+use, length) // fails only for a length of over 8,160
	return key
}
