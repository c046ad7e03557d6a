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
	// spareMark ends a locked stretch that has a spare key. Releases up to 0.7.0 added none.
	spareMark = "spare key"
)

// A SealedKey is a Key's secret, which only one private key opens.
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
	k.Sealed, err = k.SealTo(handoverKey, random)
	return k, err
}

// SealTo seals the key to a public key.
func (k Key) SealTo(public *[32]byte, random io.Reader) (s SealedKey, _ error) {
	sealed, err := box.SealAnonymous(nil, append([]byte(keyLabel), k.Secret[:]...), public, random)
	copy(s[:], sealed)
	return s, err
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

// WithSpare adds to a locked stretch its key as it is sealed to someone else.
func (s Stretch) WithSpare(spare SealedKey) Stretch {
	s.Locked = slices.Concat(s.Locked, spare[:], []byte(spareMark))
	return s
}

// withoutSpare undoes WithSpare. The key is blank if there was none.
func (s Stretch) withoutSpare() (_ Stretch, spare SealedKey) {
	if rest, has := bytes.CutSuffix(s.Locked, []byte(spareMark)); has && len(rest) >= 2*len(spare)+nonceSize {
		s.Locked, spare = rest[:len(rest)-len(spare)], SealedKey(rest[len(rest)-len(spare):])
	}
	return s, spare
}

// Unlock undoes Lock, with any private key that its key or the spare was sealed to. A stretch that is not locked needs none,
// and is returned as it is.
func (s Stretch) Unlock(private ...*ecdh.PrivateKey) (Stretch, error) {
	if sealed, locked := s.SealedKey(); locked {
		_, spare := s.withoutSpare()
		for _, either := range []SealedKey{sealed, spare} {
			if key, ok := either.Open(private...); ok {
				return s.UnlockWith([]Key{{Sealed: sealed, Secret: key.Secret}})
			}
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
	bare, _ := s.withoutSpare()
	rest := bare.Locked[len(sealed):]
	plain, opened := secretbox.Open(nil, rest[nonceSize:], (*[nonceSize]byte)(rest), &keys[i].Secret)
	var parts [2][]byte
	if !opened || pack.Decode(plain, &parts) != nil {
		return s, ErrMalformed
	}
	s.Index, s.Bodies, s.Locked = parts[0], parts[1], nil
	return s, nil
}
