package usbcopy

import (
	"sync/atomic"
	"time"

	"lifeboat/internal/storage/store"
)

// pace is the least time between two writes to a stick that is merely keeping up.
// Cheap flash would wear out under a sync for every entry.
const pace = 500 * time.Millisecond

// A pacedStore gathers a mirror's puts into fewer syncs, and tells of one that fails.
// Only one goroutine calls Sync.
type pacedStore struct {
	store.Store
	relaxed atomic.Bool // no transfer is waiting for the disk
	dirty   atomic.Bool
	fail    func(error)
	// exposed reports whether a revoked server has the store's key. Nothing more is written then.
	exposed func() bool
	last    time.Time
}

func (s *pacedStore) Put(key string, value []byte) {
	if s.exposed() {
		s.fail(errServerRevoked)
		return
	}
	s.Store.Put(key, value)
	s.dirty.Store(true)
}

// Delete keeps what a Put that was refused would have replaced.
func (s *pacedStore) Delete(key string) {
	if !s.exposed() {
		s.Store.Delete(key)
	}
}

func (s *pacedStore) Sync() error {
	if s.exposed() {
		s.fail(errServerRevoked)
		return errServerRevoked
	}
	if s.dirty.Swap(false) {
		if s.relaxed.Load() {
			time.Sleep(pace - time.Since(s.last))
		}
		s.last = time.Now()
	}
	err := s.Store.Sync()
	if err != nil {
		s.fail(err)
	}
	return err
}
