package stretch

import (
	"bytes"
	"crypto/ecdh"
	"errors"
	"io"
	"slices"

	"golang.org/x/crypto/nacl/box"
	"golang.org/x/crypto/nacl/secretbox"

	"lifeboat/internal/model/pack"
)

// ErrLocked is returned for a stretch that is locked with another key.
var ErrLocked = errors.New("a stretch of writes that this server's key does not unlock")

const (
	// keyLabel is sealed with each key. A server opens keys for holders, and must not open a handover file's by mistake.
	keyLabel  = "stretch"
	nonceSize = 24
)

// A SealedKey is a Key's secret, which only the site's servers can open.
type SealedKey [box.AnonymousOverhead + len(keyLabel) + 32]byte

// A Key locks stretches. A holder makes one, uses it, and forgets its secret.
type Key struct {
	_      struct{} `cbor:",toarray"`
	Sealed SealedKey
	Secret [32]byte
}

// NewKey makes a key, and seals it to the site's handover key.
func NewKey(handoverKey *[32]byte, random io.Reader) (k Key, err error) {
	if _, err := io.ReadFull(random, k.Secret[:]); err != nil {
		return k, err
	}
	sealed, err := box.SealAnonymous(nil, append([]byte(keyLabel), k.Secret[:]...), handoverKey, random)
	copy(k.Sealed[:], sealed)
	return k, err
}

// Open gets the key back, with whichever of some handover keys it was sealed for. A site has one for each kit that it has had.
func (s SealedKey) Open(handoverKeys ...*ecdh.PrivateKey) (_ Key, ok bool) {
	for _, handoverKey := range handoverKeys {
		plain, _ := box.OpenAnonymous(nil, s[:], (*[32]byte)(handoverKey.PublicKey().Bytes()), (*[32]byte)(handoverKey.Bytes()))
		if secret, ok := bytes.CutPrefix(plain, []byte(keyLabel)); ok {
			return Key{Sealed: s, Secret: [32]byte(secret)}, true
		}
	}
	return Key{}, false
}

// Lock encrypts the writes. Their ids stay readable.
func (s Stretch) Lock(key Key, random io.Reader) (Stretch, error) {
	var nonce [nonceSize]byte
	_, err := io.ReadFull(random, nonce[:])
	s.Locked = secretbox.Seal(slices.Concat(key.Sealed[:], nonce[:]), pack.Encode([2][]byte{s.Index, s.Bodies}), &nonce, &key.Secret)
	s.Index, s.Bodies = nil, nil
	return s, err
}

// SealedKey is the key that the stretch is locked with. It reports false if there is none.
func (s Stretch) SealedKey() (key SealedKey, ok bool) {
	copy(key[:], s.Locked)
	return key, len(s.Locked) >= len(key)+nonceSize
}

// Unlock undoes Lock on a server. A stretch that is not locked needs no key, and is returned as it is.
func (s Stretch) Unlock(handoverKeys ...*ecdh.PrivateKey) (Stretch, error) {
	if sealed, locked := s.SealedKey(); locked {
		if key, ok := sealed.Open(handoverKeys...); ok {
			return s.UnlockWith([]Key{key})
		}
	}
	return s.UnlockWith(nil)
}

// UnlockWith is Unlock on a holder, with the keys that a server has opened for it.
func (s Stretch) UnlockWith(keys []Key) (Stretch, error) {
	if s.Locked == nil {
		return s, nil
	}
	sealed, ok := s.SealedKey()
	i := slices.IndexFunc(keys, func(k Key) bool { return k.Sealed == sealed })
	if !ok || i < 0 {
		return s, ErrLocked
	}
	rest := s.Locked[len(sealed):]
	plain, opened := secretbox.Open(nil, rest[nonceSize:], (*[nonceSize]byte)(rest), &keys[i].Secret)
	var parts [2][]byte
	if !opened || pack.Decode(plain, &parts) != nil {
		return s, ErrMalformed
	}
	s.Index, s.Bodies, s.Locked = parts[0], parts[1], nil
	return s, nil
}
