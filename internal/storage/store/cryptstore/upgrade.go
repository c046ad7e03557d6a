package cryptstore

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"lifeboat/internal/storage/store"
)

// upgradeStep is how many bytes are encrypted between two syncs. A live write waits behind no more than that.
const upgradeStep = 1 << 20

// Upgrade encrypts the records of an earlier release, while the store is in use. It then calls purge, which must return
// only once the files hold no deleted record. If it is interrupted, a later call goes on from there.
func (d *Disk) Upgrade(ctx context.Context, purge func(context.Context) error) error {
	if !d.upgrading {
		return nil
	}
	d.mu.RLock()
	keys := slices.Sorted(maps.Keys(d.plain))
	d.mu.RUnlock()
	if err := d.rewrite(ctx, keys, d.encrypt, purge); err != nil {
		return err
	}
	d.inner.Delete(upgradingKey)
	return nil
}

// rewrite calls replace for each key, with syncs between, and then purges the old values.
func (d *Disk) rewrite(ctx context.Context, keys []string, replace func(key string) (int, error), purge func(context.Context) error) error {
	var unreadable error
	unsynced := 0
	for _, key := range keys {
		size, err := replace(key)
		unreadable = cmp.Or(unreadable, err)
		if unsynced += size; unsynced >= upgradeStep {
			unsynced = 0
			if err := cmp.Or(ctx.Err(), d.Sync()); err != nil {
				return err
			}
		}
	}
	return cmp.Or(d.Sync(), purge(ctx), unreadable, store.Unread(d.inner))
}

// encrypt replaces one unencrypted record, and gives its size. One that cannot be read is left as it is.
func (d *Disk) encrypt(key string) (size int, err error) {
	value, err := d.inner.Get(key)
	_, errTwin := d.inner.Get(encryptedPrefix + key)
	d.mu.Lock()
	defer d.mu.Unlock()
	switch {
	case !d.plain[key]: // it was put or deleted meanwhile
	case !errors.Is(errTwin, store.ErrMissing): // a crash undid its deletion
	case err != nil:
		return 0, err
	default:
		d.encrypted.Put(encryptedPrefix+key, value)
	}
	d.dropPlain(key)
	return len(value), nil
}
