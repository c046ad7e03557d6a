package unlock

import (
	"crypto/hkdf"
	"crypto/sha256"

	"lifeboat/internal/model/trust"
)

const keyBytes = 32

// A Secret is known to one group of a site's phones, and to its servers.
type Secret [32]byte

// KeyOf is the group's key to the disk of the server that has the given public key.
func (s Secret) KeyOf(server trust.Key) Key {
	return derive(s[:], "unlock key "+string(server[:]), keyBytes)
}

// Secrets is those of each group that a device is in, by depth. A phone that has met no server since 0.7.0 has only the first.
type Secrets []Secret

// A Key opens the secrets on one server's disk. It has 32 bytes for each of its giver's Secrets.
type Key []byte

// KeyOf is the key of the server that has the given public key.
func (secrets Secrets) KeyOf(server trust.Key) (key Key) {
	for _, secret := range secrets {
		key = append(key, secret.KeyOf(server)...)
	}
	return key
}

// OfGroup is the part that the giver's group of some depth has. It is nil if the giver had no such secret.
func (k Key) OfGroup(depth int) Key {
	if depth < 0 || depth >= len(k)/keyBytes {
		return nil
	}
	return k[depth*keyBytes:][:keyBytes]
}

func derive(secret []byte, use string, length int) []byte {
	key, _ := hkdf.Expand(sha256.New, secret, "lifeboat 1 "+use, length) // fails only for a length of over 8,160
	return key
}
