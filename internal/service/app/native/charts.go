package native

import (
	"errors"

	"lifeboat/internal/service/app"
	"lifeboat/internal/storage/folder"
	"lifeboat/internal/storage/store"
	"lifeboat/internal/storage/store/atomicstore"
	"lifeboat/internal/storage/store/cryptstore"
	"lifeboat/internal/storage/store/diskstore"
)

// This file has the chart cache's store.

// openCharts gives the Cache and the Shred of an app.Config. A store that cannot be opened is kept for a later start,
// since it may have colleagues' records that are nowhere else.
func (s *site) openCharts() (_ store.Store, shred func() error) {
	var cache *atomicstore.Store
	err := app.Persist(func() (err error) {
		cache, err = s.tryCharts()
		return err
	})
	if err != nil {
		s.cfg.Log.Warn("the stored charts cannot be read; they are left as they are, and charts are kept in memory until the next start", "error", err)
		return nil, s.eraseCharts
	}
	return cache, cache.SyncAndPurge
}

func (s *site) tryCharts() (*atomicstore.Store, error) {
	dir := folder.ChartsOf(s.dir)
	charts, err := folder.OpenPhoneWith(keysOf(dir, s.cfg.Shell), dir, diskstore.Options{})
	if errors.Is(err, folder.ErrNoKey) || errors.Is(err, cryptstore.ErrWrongKey) {
		s.cfg.Log.Warn("the chart cache has lost its key, and is made again", "error", err)
		return nil, errors.Join(err, s.eraseCharts())
	} else if err != nil {
		return nil, err
	}
	cache, err := atomicstore.Open(charts)
	if err != nil {
		return nil, errors.Join(err, charts.Close())
	}
	s.charts = charts
	return cache, nil
}

func (s *site) closeCharts() error {
	if s.charts == nil {
		return nil
	}
	return s.charts.Close()
}

func (s *site) eraseCharts() error { return folder.EraseCharts(s.dir) }
