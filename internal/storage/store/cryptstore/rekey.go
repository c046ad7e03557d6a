package cryptstore

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"lifeboat/internal/storage/store"
)

// rekeyedKey has an empty record, under the present secret, once no record is left under an earlier one.
const rekeyedKey = "\xfd"

// get reads an encrypted record, under whichever secret it has.
func (d *Disk) get(inner string) ([]byte, error) {
	sealed, err := d.inner.Get(inner)
	if err != nil {
		return nil, err
	}
	value, _, err := d.open(inner, sealed)
	return value, err
}

func (d *Disk) open(inner string, sealed []byte) (value []byte, underEarlier bool, err error) {
	value, err = d.encrypted.open(inner, sealed)
	for i := 0; err != nil && i < len(d.earlier); i++ {
		value, err = d.earlier[i].open(inner, sealed)
		underEarlier = err == nil
	}
	return value, underEarlier, err
}

// Rekeying reports whether the files may still hold something that an earlier secret opens.
func (d *Disk) Rekeying() bool { return d.rekeying.Load() }

// Rekey is Upgrade for the records that are under earlier secrets.
func (d *Disk) Rekey(ctx context.Context, purge func(context.Context) error) error {
	if !d.Rekeying() {
		return nil
	}
	keys := slices.DeleteFunc(slices.Sorted(maps.Keys(d.inner.List())), func(key string) bool { return !strings.HasPrefix(key, encryptedPrefix) })
	if err := d.rewrite(ctx, keys, d.rekey, purge); err != nil {
		return err
	}
	d.encrypted.Put(rekeyedKey, nil)
	d.rekeying.Store(false)
	return nil
}

// rekey puts one record under the present secret, and gives its size. A damaged one is left for its owner to mend.
func (d *Disk) rekey(inner string) (size int, _ error) {
	d.mu.Lock()
	d.reading = inner
	d.mu.Unlock()
	sealed, err := d.inner.Get(inner) // with no lock, so that a slow read holds up no live write
	if errors.Is(err, store.ErrUnreadable) {
		return 0, err
	}
	value, underEarlier, _ := d.open(inner, sealed)
	d.mu.Lock()
	defer d.mu.Unlock()
	if underEarlier && d.reading == inner {
		d.encrypted.Put(inner, value)
	}
	return len(value), nil
}

// noteChange keeps rekey from putting back the value that a record had before it was put or deleted. It needs the lock.
func (d *Disk) noteChange(inner string) {
	if d.reading == inner {
		d.reading = ""
	}
}

// Blank reports whether the store beneath a Disk has no record of the Disk's user.
func Blank(inner store.Store) bool {
	keys := inner.List()
	delete(keys, rekeyedKey)
	return len(keys) == 0
}
