package cryptstore

import (
	"errors"
	"strings"
	"sync"
	"sync/atomic"

	"lifeboat/internal/storage/store"
)

// These bytes begin no key of an earlier release, whose keys all began with a printable character.
const (
	// encryptedPrefix goes before the key of each encrypted record.
	encryptedPrefix = "\xff"
	// upgradingKey has an empty record for as long as the files may hold anything unencrypted, even if it is deleted.
	upgradingKey = "\xfe"
)

// keyTrials is how many records must fail to open, with none that does, before a key is taken to be the wrong one.
const keyTrials = 8

// ErrWrongKey means that a store was encrypted with another key.
var ErrWrongKey = errors.New("its records are encrypted with another key")

// A Disk is the encrypted store of a server or a phone. The store beneath may still have unencrypted records of an
// earlier release. It gives those too, until Upgrade has encrypted them.
//
// Its invariants:
//  1. Nothing is ever put unencrypted.
//  2. An unencrypted record is deleted only after its encrypted twin is put, and the twin hides it. So a crash at any
//     point of an upgrade leaves a store that reads the same.
type Disk struct {
	inner     store.Store
	encrypted *Store
	earlier   []*Store // for the secrets of earlier kits, which only read
	rekeying  atomic.Bool

	mu        sync.RWMutex
	plain     map[string]bool // the keys that have an unencrypted record
	upgrading bool            // as it was at Open
	reading   string          // the record that Rekey is reading, unless it has changed since
}

// Open wraps a store, and fails with ErrWrongKey rather than take every record for a damaged one. Records under any of the
// earlier secrets are given too.
func Open(inner store.Store, secret [32]byte, earlier ...[32]byte) (*Disk, error) {
	d := &Disk{inner: inner, encrypted: New(inner, secret), plain: map[string]bool{}}
	for _, secret := range earlier {
		d.earlier = append(d.earlier, New(inner, secret))
	}
	if len(earlier) > 0 {
		_, err := d.encrypted.Get(rekeyedKey)
		d.rekeying.Store(err != nil)
	}
	var samples []string
	for key := range inner.List() {
		switch _, encrypted := OuterKey(key); {
		case key == upgradingKey:
			d.upgrading = true
		case key == rekeyedKey:
		case !encrypted:
			d.plain[key] = true
		case len(samples) < keyTrials && strings.HasPrefix(key, encryptedPrefix):
			samples = append(samples, key)
		}
	}
	if !d.fits(samples) {
		return nil, ErrWrongKey
	}
	if len(d.plain) > 0 && !d.upgrading {
		d.upgrading = true
		inner.Put(upgradingKey, nil)
	}
	return d, nil
}

// fits reports whether the secret opens one of some records, or none of them can be read.
func (d *Disk) fits(keys []string) bool {
	refused := false
	for _, key := range keys {
		if sealed, err := d.inner.Get(key); err == nil {
			if _, _, err := d.open(key, sealed); err == nil {
				return true
			}
			refused = true
		}
	}
	return !refused
}

// HasEncrypted reports whether a Disk has put any record in a store.
func HasEncrypted(inner store.Store) bool {
	for key := range inner.List() {
		if _, encrypted := OuterKey(key); encrypted {
			return true
		}
	}
	return false
}

// Beneath turns a test of a Disk's keys, which may be nil, into one of the keys in the store beneath it.
func Beneath(picks func(key string) bool) func(key string) bool {
	if picks == nil {
		return nil
	}
	return func(key string) bool { return picks(strings.TrimPrefix(key, encryptedPrefix)) }
}

// OuterKey is the key by which a Disk's user knows a record of the store beneath.
func OuterKey(inner string) (key string, encrypted bool) {
	if damaged, isRemains := store.RemainsOf(inner); isRemains {
		key, encrypted = strings.CutPrefix(damaged, encryptedPrefix)
		return store.RemainsKey(key), encrypted
	}
	return strings.CutPrefix(inner, encryptedPrefix)
}

// Get implements store.Store.
func (d *Disk) Get(key string) ([]byte, error) {
	if damaged, isRemains := store.RemainsOf(key); isRemains {
		if remains, err := d.inner.Get(store.RemainsKey(encryptedPrefix + damaged)); !errors.Is(err, store.ErrMissing) {
			return d.encrypted.salvage(remains), err
		}
	}
	// The unencrypted record is read first, because it may be replaced by its twin at any moment.
	var plain []byte
	errPlain := store.ErrMissing
	if d.isPlain(key) {
		plain, errPlain = d.inner.Get(key)
	}
	if value, err := d.get(encryptedPrefix + key); !errors.Is(err, store.ErrMissing) {
		return value, err
	}
	return plain, errPlain
}

func (d *Disk) isPlain(key string) bool {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.plain[key]
}

// Put implements store.Store.
func (d *Disk) Put(key string, value []byte) {
	inner := encryptedPrefix + key
	sealed := d.encrypted.seal(inner, value)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.inner.Put(inner, sealed)
	d.noteChange(inner)
	d.dropPlain(key)
}

// Delete implements store.Store.
func (d *Disk) Delete(key string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.dropPlain(key) // first, so that no crash uncovers an older value
	d.inner.Delete(encryptedPrefix + key)
	d.noteChange(encryptedPrefix + key)
	if damaged, isRemains := store.RemainsOf(key); isRemains {
		d.inner.Delete(store.RemainsKey(encryptedPrefix + damaged))
	}
}

func (d *Disk) dropPlain(key string) {
	if d.plain[key] {
		d.inner.Delete(key)
		delete(d.plain, key)
	}
}

// List implements store.Store.
func (d *Disk) List() map[string]int {
	stored := d.inner.List()
	list := make(map[string]int, len(stored))
	for inner, length := range stored {
		key, encrypted := OuterKey(inner)
		if encrypted {
			list[key] = max(0, length-added)
		} else if _, hidden := list[key]; !hidden && inner != upgradingKey && inner != rekeyedKey {
			list[key] = length
		}
	}
	return list
}

// Sync implements store.Store.
func (d *Disk) Sync() error { return d.inner.Sync() }

// Damage implements store.Store.
func (d *Disk) Damage() []string { return d.inner.Damage() }

// Purge implements store.Purger, if the store beneath does.
func (d *Disk) Purge() {
	if purger, ok := d.inner.(store.Purger); ok {
		purger.Purge()
	}
}
