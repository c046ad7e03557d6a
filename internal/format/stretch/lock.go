package stretch

import (
	"crypto/ecdh"
	"errors"
	"io"

	"golang.org/x/crypto/nacl/box"

	"lifeboat/internal/model/pack"
)

// ErrLocked is returned for a stretch that is locked with another key.
var ErrLocked = errors.New("a stretch of writes that this server's key does not unlock")

// Lock encrypts the writes to the site's handover key, so that only a server can read them. Their ids stay readable.
func (s Stretch) Lock(handoverKey *[32]byte, random io.Reader) (_ Stretch, err error) {
	s.Locked, err = box.SealAnonymous(nil, pack.Encode([2][]byte{s.Index, s.Bodies}), handoverKey, random)
	s.Index, s.Bodies = nil, nil
	return s, err
}

// Unlock undoes Lock. A stretch that is not locked needs no key, and is returned as it is.
func (s Stretch) Unlock(handoverKey *ecdh.PrivateKey) (Stretch, error) {
	if s.Locked == nil {
		return s, nil
	}
	if handoverKey == nil {
		return s, ErrLocked
	}
	plain, opened := box.OpenAnonymous(nil, s.Locked, (*[32]byte)(handoverKey.PublicKey().Bytes()), (*[32]byte)(handoverKey.Bytes()))
	if !opened {
		return s, ErrLocked
	}
	var parts [2][]byte
	if pack.Decode(plain, &parts) != nil {
		return s, ErrMalformed
	}
	s.Index, s.Bodies, s.Locked = parts[0], parts[1], nil
	return s, nil
}
