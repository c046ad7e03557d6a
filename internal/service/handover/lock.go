package handover

import (
	"bytes"
	"crypto/ecdh"
	"crypto/rand"
	"errors"
	"io"
	"math"
	"slices"

	"golang.org/x/crypto/nacl/box"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/trust"
)

// A file's preamble has its key, sealed for those who may read it. Every server has its kit's shared key, and so a
// stolen one has. A phone that knows of such a revocation therefore seals for the kit and for each other server instead.
const (
	sharedMagic   = "lifeboat handover 1\n"
	privateMagic  = "lifeboat handover 2\n"
	sealedKeySize = 32 + box.AnonymousOverhead
)

// ErrNeedsKit is for a server that the file was not sealed for.
var ErrNeedsKit = errors.New("that file opens only with the kit, since a server has been revoked: use `lifeboat receive --kit FILE`")

var errNoKey = errors.New("this phone has not met a server of this release, so it has no key to lock the file with; it must connect once")

// A FileKey seals one file's records.
type FileKey = [32]byte

// An audience is the public keys that a file is sealed for.
type audience struct {
	keys    [][32]byte
	private bool
}

func audienceOf(site trust.Key, r *roster.Roster) (audience, error) {
	if !r.KeysExposed() {
		shared, ok := r.HandoverKey()
		if !ok {
			return audience{}, errNoKey
		}
		return audience{keys: [][32]byte{shared}}, nil
	}
	readers := []trust.Key{r.Kit().Kit(site)}
	for _, server := range slices.Backward(r.Servers()) {
		if !r.ServerRevoked(server.Key) && len(readers) < math.MaxUint8 {
			readers = append(readers, server.Key)
		}
	}
	to := audience{private: true}
	for _, reader := range readers {
		if public, err := reader.X25519(); err == nil { // a sighting's key need not be a real one
			to.keys = append(to.keys, [32]byte(public.Bytes()))
		}
	}
	return to, nil
}

func (to audience) preamble(site trust.Key, key FileKey) (preamble []byte, err error) {
	preamble = slices.Concat([]byte(sharedMagic), site[:])
	if to.private {
		preamble = slices.Concat([]byte(privateMagic), site[:], []byte{byte(len(to.keys))})
	}
	for i := 0; i < len(to.keys) && err == nil; i++ {
		preamble, err = box.SealAnonymous(preamble, key[:], &to.keys[i], rand.Reader)
	}
	return preamble, err
}

// Begins reports whether something begins as a handover file does.
func Begins(in io.Reader) bool {
	start := make([]byte, len(sharedMagic))
	_, err := io.ReadFull(in, start)
	return err == nil && slices.Contains([]string{sharedMagic, privateMagic, severalMagic}, string(start))
}

func readMagic(in io.Reader) (private bool, err error) {
	start := make([]byte, len(sharedMagic))
	if _, err := io.ReadFull(in, start); err != nil || string(start) != sharedMagic && string(start) != privateMagic {
		return false, ErrNotHandover
	}
	return string(start) == privateMagic, nil
}

// A Lock is a file's preamble.
type Lock struct {
	preamble []byte
	sealed   []byte // the key, once for each reader
	private  bool
}

// ReadLock reads as far as a file's first record.
func ReadLock(in io.Reader, site trust.Key) (l Lock, err error) {
	var preamble bytes.Buffer
	in = io.TeeReader(in, &preamble)
	if l.private, err = readMagic(in); err != nil {
		return l, err
	}
	var named trust.Key
	if _, err := io.ReadFull(in, named[:]); err != nil {
		return l, ErrDamaged
	} else if named != site {
		return l, ErrOtherSite
	}
	readers := []byte{1}
	if l.private {
		_, err = io.ReadFull(in, readers)
	}
	l.sealed = make([]byte, int(readers[0])*sealedKeySize)
	if _, errKeys := io.ReadFull(in, l.sealed); err != nil || errKeys != nil {
		return l, ErrDamaged
	}
	l.preamble = preamble.Bytes()
	return l, nil
}

// Private reports whether the site's shared key is of no use.
func (l Lock) Private() bool { return l.private }

// Unlock finds the file's key, with the shared key of any of the site's kits or, if the lock is private, a server's or the kit's own secret.
func (l Lock) Unlock(shared []*ecdh.PrivateKey, own trust.Secret) (FileKey, error) {
	with, failure := shared, ErrDamaged
	if l.private {
		failure = ErrNeedsKit
		private, err := own.X25519()
		if err != nil {
			return FileKey{}, err
		}
		with = []*ecdh.PrivateKey{private}
	}
	for sealed := range slices.Chunk(l.sealed, sealedKeySize) {
		for _, private := range with {
			if key, opened := box.OpenAnonymous(nil, sealed, (*[32]byte)(private.PublicKey().Bytes()), (*[32]byte)(private.Bytes())); opened {
				return FileKey(key), nil
			}
		}
	}
	return FileKey{}, failure
}
