package kit

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"slices"

	"lifeboat/internal/model/event"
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
	// Barred is the phones that can open no box.
	Barred unlock.Barred `cbor:",omitempty"`
	// Boxes has one for each group of the other phones.
	Boxes []Box
	// EarlierBoxes is the same under each earlier kit's secrets, while some phones may have only those.
	EarlierBoxes [][]Box `cbor:",omitempty"`

	// Sealed and ForEarlierKits are those two as 0.7.0 stored them, for the group of all phones.
	Sealed         []byte   `cbor:",omitempty"`
	ForEarlierKits [][]byte `cbor:",omitempty"`
}

// A Box has an identity's secrets for one group of phones.
type Box struct {
	_     struct{} `cbor:",toarray"`
	Depth int      // the group's
	// Sealed is a random nonce, and the AES-256-GCM of the copy key, the server's signing key, and any earlier copy keys.
	Sealed []byte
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
func (id *Identity) UnlockKey() unlock.Key { return id.Dealer().Secrets().KeyOf(id.Server.Cert.Key) }

// Dealer is the same as that of each of the site's servers.
func (k *Kit) Dealer() *unlock.Dealer { return k.Keys().Dealer() }

// Lock encrypts the identity's secrets, so that any phone can open them but the barred ones.
func (id *Identity) Lock(barred ...event.PhoneID) *Locked {
	return &Locked{
		Clear:      id.WithoutSecrets(),
		Credential: must(unlock.NewCredential(id.Server, rand.Reader)),
		Barred:     barred,
		Boxes:      id.seal(id.Dealer().AllBut(barred)),
	}
}

// LockForEveryKit is Lock for a server whose phones may not have heard that the kit has changed.
func (id *Identity) LockForEveryKit(barred ...event.PhoneID) *Locked {
	locked := id.Lock(barred...)
	for _, dealer := range id.Dealer().Earlier {
		locked.EarlierBoxes = append(locked.EarlierBoxes, id.seal(dealer.AllBut(barred)))
	}
	return locked
}

func (id *Identity) seal(groups []unlock.Group) (boxes []Box) {
	secrets := slices.Concat(id.CopyKey[:], id.Server.Secret)
	for _, earlier := range id.EarlierKeys {
		secrets = append(secrets, earlier[:]...)
	}
	for _, group := range groups {
		sealed := cipherOf(group.Secret.KeyOf(id.Server.Cert.Key)).Seal(nil, nil, secrets, nil)
		boxes = append(boxes, Box{Depth: group.Depth, Sealed: sealed})
	}
	return boxes
}

// migrate puts what 0.7.0 stored into boxes.
func (l *Locked) migrate() {
	if l.Sealed != nil {
		l.Boxes = append(l.Boxes, Box{Sealed: l.Sealed})
	}
	for _, sealed := range l.ForEarlierKits {
		l.EarlierBoxes = append(l.EarlierBoxes, []Box{{Sealed: sealed}})
	}
	l.Sealed, l.ForEarlierKits = nil, nil
}

func (l *Locked) open(key unlock.Key) ([]byte, error) {
	for _, box := range slices.Concat(l.Boxes, slices.Concat(l.EarlierBoxes...)) {
		if part := key.OfGroup(box.Depth); part != nil {
			if secrets, err := cipherOf(part).Open(nil, nil, box.Sealed, nil); err == nil {
				return secrets, nil
			}
		}
	}
	return nil, ErrWrongKey
}

// Unlock gives the whole identity, or ErrWrongKey.
func (l *Locked) Unlock(key unlock.Key) (*Identity, error) {
	secrets, err := l.open(key)
	if err != nil {
		return nil, err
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
