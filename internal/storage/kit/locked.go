package kit

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ed25519"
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
	// Sealed is a random nonce, and the AES-256-GCM of the copy key, the server's signing key, and any earlier copy keys.
	Sealed []byte
	// ForEarlierKits is the same under each earlier kit's unlock key, while some phones may have only those.
	ForEarlierKits [][]byte `cbor:",omitempty"`
}

// WithoutSecrets is the part of an identity that is readable while it is locked.
func (id *Identity) WithoutSecrets() *Identity {
	rest := *id
	rest.Server.Secret = nil
	rest.CopyKey = [32]byte{}
	rest.EarlierKeys = nil
	return &rest
}

// Dealer makes the keys that the site's phones hold.
func (id *Identity) Dealer() *unlock.Dealer {
	dealer := unlock.NewDealer(id.derive("dealer's seed"))
	for _, earlier := range id.Earlier() {
		dealer.Earlier = append(dealer.Earlier, earlier.Dealer())
	}
	return dealer
}

// UnlockKey is the key that opens this identity once it is locked.
func (id *Identity) UnlockKey() unlock.Key { return id.Dealer().Secret.KeyOf(id.Server.Cert.Key) }

// Dealer is the same as that of each of the site's servers.
func (k *Kit) Dealer() *unlock.Dealer { return k.Keys().Dealer() }

// Lock encrypts the identity's secrets.
func (id *Identity) Lock() *Locked {
	return &Locked{
		Clear:      id.WithoutSecrets(),
		Credential: must(unlock.NewCredential(id.Server, rand.Reader)),
		Sealed:     id.seal(id.UnlockKey()),
	}
}

// LockForEveryKit is Lock for a server whose phones may not have heard that the kit has changed.
func (id *Identity) LockForEveryKit() *Locked {
	locked := id.Lock()
	for _, dealer := range id.Dealer().Earlier {
		locked.ForEarlierKits = append(locked.ForEarlierKits, id.seal(dealer.Secret.KeyOf(id.Server.Cert.Key)))
	}
	return locked
}

func (id *Identity) seal(key unlock.Key) []byte {
	secrets := slices.Concat(id.CopyKey[:], id.Server.Secret)
	for _, earlier := range id.EarlierKeys {
		secrets = append(secrets, earlier[:]...)
	}
	return cipherOf(key).Seal(nil, nil, secrets, nil)
}

// Unlock gives the whole identity, or ErrWrongKey.
func (l *Locked) Unlock(key unlock.Key) (*Identity, error) {
	secrets, err := cipherOf(key).Open(nil, nil, l.Sealed, nil)
	for i := 0; err != nil && i < len(l.ForEarlierKits); i++ {
		secrets, err = cipherOf(key).Open(nil, nil, l.ForEarlierKits[i], nil)
	}
	if err != nil {
		return nil, ErrWrongKey
	}
	id := *l.Clear
	secrets = secrets[copy(id.CopyKey[:], secrets):]
	id.Server.Secret = secrets[:ed25519.PrivateKeySize]
	for earlier := range slices.Chunk(secrets[ed25519.PrivateKeySize:], len(id.CopyKey)) {
		id.EarlierKeys = append(id.EarlierKeys, [32]byte(earlier))
	}
	return &id, nil
}

// Save writes the locked identity durably.
func (l *Locked) Save(path string) error { return saveChecked(path, lockedMagic, l) }

func cipherOf(key unlock.Key) cipher.AEAD {
	return must(cipher.NewGCMWithRandomNonce(must(aes.NewCipher(key[:]))))
}
