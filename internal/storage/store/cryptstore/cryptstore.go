// Package cryptstore encrypts the values of a store. Keys and lengths stay readable.
package cryptstore

import (
	"crypto/cipher"
	"crypto/rand"
	"fmt"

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
	aead cipher.AEAD
}

// New wraps a store.
func New(inner store.Store, secret [32]byte) *Store {
	aead, _ := chacha20poly1305.NewX(secret[:]) // fails only for a secret of another length
	return &Store{Store: inner, aead: aead}
}

// Put implements store.Store.
func (s *Store) Put(key string, value []byte) {
	sealed := make([]byte, prefix, len(value)+added)
	sealed[0] = version
	_, _ = rand.Read(sealed[1:]) // never fails
	s.Store.Put(key, s.aead.Seal(sealed, sealed[1:], value, []byte(key)))
}

// Get implements store.Store. A value that was altered, moved, or sealed with another secret is damaged.
func (s *Store) Get(key string) ([]byte, error) {
	sealed, err := s.Store.Get(key)
	if err != nil {
		return nil, err
	}
	if len(sealed) >= added && sealed[0] == version {
		if value, err := s.aead.Open(nil, sealed[1:prefix], sealed[prefix:], []byte(key)); err == nil {
			return value, nil
		}
	}
	return nil, fmt.Errorf("%w: it cannot be decrypted", store.ErrDamaged)
}

// List implements store.Store.
func (s *Store) List() map[string]int {
	list := s.Store.List()
	for key, n := range list {
		list[key] = max(0, n-added)
	}
	return list
}
