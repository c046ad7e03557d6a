package cryptstore

import (
	"crypto/cipher"
	"crypto/rand"
	"fmt"

	"golang.org/x/crypto/chacha20"
	"golang.org/x/crypto/chacha20poly1305"

	"lifeboat/internal/storage/store"
)

// A stored value is the version, a random nonce, and XChaCha20-Poly1305(value), with its key as the additional data.
// The nonce is long enough to be drawn at random by every server of a site, for ever.
const (
	version = 1
	prefix  = 1 + chacha20poly1305.NonceSizeX
	added   = prefix + chacha20poly1305.Overhead
)

// A Store is a store.Store whose records each take 41 bytes more.
type Store struct {
	store.Store
	aead   cipher.AEAD
	secret [32]byte
}

// New wraps a store.
func New(inner store.Store, secret [32]byte) *Store {
	aead, _ := chacha20poly1305.NewX(secret[:]) // fails only for a secret of another length
	return &Store{Store: inner, aead: aead, secret: secret}
}

// Put implements store.Store.
func (s *Store) Put(key string, value []byte) { s.Store.Put(key, s.seal(key, value)) }

func (s *Store) seal(key string, value []byte) []byte {
	sealed := make([]byte, prefix, len(value)+added)
	sealed[0] = version
	_, _ = rand.Read(sealed[1:]) // never fails
	return s.aead.Seal(sealed, sealed[1:], value, []byte(key))
}

// Get implements store.Store. A value that was altered, moved, or sealed with another secret is damaged.
func (s *Store) Get(key string) ([]byte, error) {
	sealed, err := s.Store.Get(key)
	if err != nil {
		return nil, err
	}
	return s.open(key, sealed)
}

func (s *Store) open(key string, sealed []byte) ([]byte, error) {
	if len(sealed) >= added && sealed[0] == version {
		if value, err := s.aead.Open(nil, sealed[1:prefix], sealed[prefix:], []byte(key)); err == nil {
			return value, nil
		}
	}
	return nil, fmt.Errorf("%w: it cannot be decrypted", store.ErrDamaged)
}

// salvage decrypts a damaged value without checking it, so that each damaged byte costs only itself. The result is for a
// reader that checks it in parts, against a server's seal.
func (s *Store) salvage(sealed []byte) []byte {
	if len(sealed) < added {
		return nil
	}
	stream, _ := chacha20.NewUnauthenticatedCipher(s.secret[:], sealed[1:prefix]) // fails only for other lengths
	stream.SetCounter(1)                                                          // RFC 8439 uses block 0 for the key of the tag
	value := make([]byte, len(sealed)-added)
	stream.XORKeyStream(value, sealed[prefix:][:len(value)])
	return value
}

// List implements store.Store.
func (s *Store) List() map[string]int {
	list := s.Store.List()
	for key, n := range list {
		list[key] = max(0, n-added)
	}
	return list
}
