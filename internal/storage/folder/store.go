package folder

import (
	"context"
	"sync"
	"time"

	"lifeboat/internal/storage/store/cryptstore"
	"lifeboat/internal/storage/store/diskstore"
)

// upgradeRetry is how long an upgrade waits after it has failed, as it does on a full disk.
const upgradeRetry = 10 * time.Second

// A Store is the encrypted store of a server or a phone.
type Store struct {
	*cryptstore.Disk
	files
	stopUpgrade func()
}

// files is what may be done to a store's files without going through the encryption.
type files interface {
	Close() error
	CutPower() error
	SetBudget(bytes int64)
	SetFull(full bool)
	SetNoSync(noSync bool)
	Size() (now, peak int64)
}

// openFiles opens the store beneath the encryption. That needs no key.
func openFiles(path string, options diskstore.Options) (*diskstore.Store, error) {
	options.Revertible = cryptstore.Beneath(options.Revertible)
	options.Vital = cryptstore.Beneath(options.Vital)
	options.Spillable = cryptstore.Beneath(options.Spillable)
	if picks := options.Remember; picks != nil {
		options.Remember = func(key string, bytes int) bool {
			outer, _ := cryptstore.OuterKey(key)
			return picks(outer, bytes)
		}
	}
	return diskstore.Open(path, options)
}

func decrypt(beneath *diskstore.Store, key [32]byte, earlier ...[32]byte) (*Store, error) {
	disk, err := cryptstore.Open(beneath, key, earlier...)
	if err != nil {
		return nil, err
	}
	return &Store{Disk: disk, files: beneath, stopUpgrade: func() {}}, nil
}

// startUpgrade encrypts, in the background, whatever an earlier release or an earlier kit left in the store.
func (s *Store) startUpgrade(beneath *diskstore.Store) {
	s.startUpgradeAfter(beneath, func() error { return nil })
}

// startUpgradeAfter is startUpgrade with a first step, which is tried again like the rest.
func (s *Store) startUpgradeAfter(beneath *diskstore.Store, first func() error) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		for first() != nil || s.Upgrade(ctx, beneath.PurgeNow) != nil || s.Rekey(ctx, beneath.PurgeNow) != nil {
			select {
			case <-ctx.Done():
				return
			case <-time.After(upgradeRetry):
			}
		}
	})
	s.stopUpgrade = func() {
		cancel()
		running.Wait()
	}
}

// Close makes every change durable, and frees the folder.
func (s *Store) Close() error {
	s.stopUpgrade()
	return s.files.Close()
}

// CutPower abandons the store, and loses all that was not synced.
func (s *Store) CutPower() error {
	defer s.stopUpgrade()
	return s.files.CutPower()
}
