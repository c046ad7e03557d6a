package kit

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"errors"
	"slices"

	"lifeboat/internal/model/unlock"
)

const lockedMagic = "lifeboat locked identity 1\n"

// ErrWrongKey means that a key does not open a locked identity.
var ErrWrongKey = errors.New("that key does not open this server's disk")

// A Locked identity has every secret that opens or signs records encrypted, under a key that is not on the disk.
type Locked struct {
	// Clear is the rest, which is enough to listen for phones.
	Clear      *Identity
	Credential unlock.Credential
	// Sealed is a random nonce, and the AES-256-GCM of the copy key and the server's signing key.
	Sealed []byte
}

// WithoutSecrets is the part of an identity that is readable while it is locked.
func (id *Identity) WithoutSecrets() *Identity {
	rest := *id
	rest.Server.Secret = nil
	rest.CopyKey = [32]byte{}
	return &rest
}

// Dealer makes the keys that the site's phones hold.
func (id *Identity) Dealer() *unlock.Dealer { return unlock.NewDealer(id.derive("dealer's seed")) }

// UnlockKey is the key that opens this identity once it is locked.
func (id *Identity) UnlockKey() unlock.Key { return id.Dealer().Secret.KeyOf(id.Server.Cert.Key) }

// Dealer is the same as that of each of the site's servers.
func (k *Kit) Dealer() *unlock.Dealer { return (&Identity{CopyKey: k.copyKey()}).Dealer() }

// Lock encrypts the identity's secrets.
func (id *Identity) Lock() *Locked {
	secrets := slices.Concat(id.CopyKey[:], id.Server.Secret)
	return &Locked{
		Clear:      id.WithoutSecrets(),
		Credential: must(unlock.NewCredential(id.Server, rand.Reader)),
		Sealed:     cipherOf(id.UnlockKey()).Seal(nil, nil, secrets, nil),
	}
}

// Unlock gives the whole identity, or ErrWrongKey.
func (l *Locked) Unlock(key unlock.Key) (*Identity, error) {
	secrets, err := cipherOf(key).Open(nil, nil, l.Sealed, nil)
	if err != nil {
		return nil, ErrWrongKey
	}
	id := *l.Clear
	id.Server.Secret = secrets[copy(id.CopyKey[:], secrets):]
	return &id, nil
}

// Save writes the locked identity durably.
func (l *Locked) Save(path string) error { return saveChecked(path, lockedMagic, l) }

func cipherOf(key unlock.Key) cipher.AEAD {
	return must(cipher.NewGCMWithRandomNonce(must(aes.NewCipher(key[:]))))
}
