//go:build js

package browser

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"lifeboat/internal/storage/store"
	"lifeboat/internal/storage/store/cryptstore"
)

// An Encrypted is a Store whose values are encrypted. A key is committed in the same transaction as the first records
// under it, so no crash leaves records without their key.
type Encrypted struct {
	inner *Store
	// shredded is true while nothing has been deleted since the key was last replaced.
	shredded atomic.Bool

	mu   sync.RWMutex // held for writing while the key is replaced
	disk *cryptstore.Disk
	key  [32]byte // inner.syncing guards it
}

// OpenEncrypted is OpenStore with encryption. It encrypts the records of an earlier release in the background.
// A store that is only a cache is emptied if its key is gone. Any other is left as it is, and fails with ErrNoKey.
func OpenEncrypted(name string, small int, isCache bool) (*Encrypted, error) {
	inner, err := OpenStore(name, small)
	if err != nil {
		return nil, err
	}
	key, allSound, err := inner.db.readKey()
	if errors.Is(err, ErrNoKey) && isCache && cryptstore.HasEncrypted(inner) {
		inner.deleteAll()
	}
	if err != nil && !cryptstore.HasEncrypted(inner) {
		_, _ = rand.Read(key[:]) // never fails
		inner.db.newKey, err = wrapKey(key)
	}
	e := &Encrypted{inner: inner, key: key}
	if err == nil {
		e.disk, err = cryptstore.Open(inner, key)
	}
	if err != nil {
		return nil, fmt.Errorf("opening the browser's storage: %w", err)
	}
	if !allSound {
		_ = e.MendKey() // a phone with a full disk must still start
	}
	noPurge := func(context.Context) error { return nil } // a browser cannot be told to clear its files
	go e.disk.Upgrade(context.Background(), noPurge)      //nolint:errcheck // the next opening goes on from where it fails
	return e, nil
}

// Shred makes every deleted record unreadable, though the browser may keep its bytes. It moves the remaining records to a
// new key, and destroys the old one. That rewrites the whole store, so it is for one that has been nearly emptied.
func (e *Encrypted) Shred() error {
	if e.shredded.Swap(true) {
		return nil
	}
	if err := e.replaceKey(); err != nil {
		e.shredded.Store(false)
		return err
	}
	return e.Sync()
}

func (e *Encrypted) replaceKey() error {
	var key [32]byte
	_, _ = rand.Read(key[:]) // never fails
	row, err := wrapKey(key)
	if err != nil {
		return err
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	e.inner.syncing.Lock() // so that the new key and every record under it go in one transaction
	defer e.inner.syncing.Unlock()
	kept := map[string][]byte{}
	for name := range e.disk.List() {
		value, err := store.Read(e.disk, name)
		if errors.Is(err, store.ErrUnreadable) {
			return err
		} else if err == nil {
			kept[name] = value
		}
	}
	for name := range e.disk.List() {
		e.disk.Delete(name) // through the old key's store, so that an upgrade which is under way has nothing left to put
	}
	e.disk, _ = cryptstore.Open(e.inner, key) // any key fits an empty store
	for name, value := range kept {
		e.disk.Put(name, value)
	}
	e.key, e.inner.db.newKey = key, row
	e.inner.Delete("") // a sync must commit the key, even if the store is empty
	return nil
}

// Get implements store.Store.
func (e *Encrypted) Get(key string) ([]byte, error) {
	e.mu.RLock()
	defer e.mu.RUnlock()
	return e.disk.Get(key)
}

// Put implements store.Store.
func (e *Encrypted) Put(key string, value []byte) {
	e.mu.RLock()
	defer e.mu.RUnlock()
	e.disk.Put(key, value)
}

// Delete implements store.Store.
func (e *Encrypted) Delete(key string) {
	e.mu.RLock()
	defer e.mu.RUnlock()
	e.shredded.Store(false)
	e.disk.Delete(key)
}

// List implements store.Store.
func (e *Encrypted) List() map[string]int {
	e.mu.RLock()
	defer e.mu.RUnlock()
	return e.disk.List()
}

// Sync implements store.Store.
func (e *Encrypted) Sync() error { return e.inner.Sync() }

// Damage implements store.Store.
func (e *Encrypted) Damage() []string { return e.inner.Damage() }

// Erased is as for a Store.
func (e *Encrypted) Erased() bool { return e.inner.Erased() }

// TakenOver reports whether the store has been opened again since, as by another tab.
func (e *Encrypted) TakenOver() bool {
	d := e.inner.db
	e.inner.syncing.Lock()
	defer e.inner.syncing.Unlock()
	row, err := d.readRow(owners, ownerKey)
	return errors.Is(err, ErrTakenOver) || err == nil && d.replacedBy(row)
}

func (s *Store) deleteAll() {
	for key := range s.List() {
		s.Delete(key)
	}
}
