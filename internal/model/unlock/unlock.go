// Package unlock is how a site's devices give each other access to what is encrypted at rest.
//
// A server's secrets lie on its disk under a Key that the disk does not have. Every phone, every other server and the kit
// can work that key out from the site's Secret. A phone's rescue file is locked for a key of which each phone has one share.
//
// Its invariants:
//  1. A Key opens only the disk of the server that it was derived for, so a revoked server gains nothing from another's.
//  2. A Key opens nothing without that disk, so a phone's disk alone gives no server's records.
//  3. An answer can be read only by the process that asked. One that was recorded is useless to a later thief of the disk.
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
