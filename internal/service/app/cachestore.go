package app

import (
	"time"

	"lifeboat/internal/service/app/chartcache"
	"lifeboat/internal/storage/store"
	"lifeboat/internal/storage/store/memstore"
)

// Persist tries to open the chart cache's store for a few seconds, since a disk's reads may fail for a moment.
func Persist(open func() error) (err error) {
	const tries, pause = 12, 250 * time.Millisecond
	for range tries {
		if err = open(); err == nil {
			break
		}
		time.Sleep(pause)
	}
	return err
}

// usableCache gives the store for the charts and the board. One that cannot be read is left as it is for a later start,
// and memory takes its place, since care must not wait.
func usableCache(st store.Store) (usable store.Store) {
	preload := func() (err error) {
		usable, err = store.Preload(st, chartcache.NeededAtOpen)
		return err
	}
	if st == nil || Persist(preload) != nil {
		return memstore.New()
	}
	return usable
}
