package serverhost

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"lifeboat/internal/storage/store"
)

// A watchedStore knows whether its disk works. It outlasts every role, since a server whose disk has hung cannot finish
// leaving the one that it was in.
type watchedStore struct {
	store.Store
	began   atomic.Pointer[time.Time] // of the sync under way, if there is one
	failed  atomic.Pointer[error]
	reserve *reserve
	reads   readFailures
	syncs   syncTimes
	queued  atomic.Int64 // the bytes that have been put and not synced
}

// mostQueued is how many bytes may wait in memory for the disk before the server stops asking phones for more.
const mostQueued = 48 << 20

func (s *watchedStore) Put(key string, value []byte) {
	s.Store.Put(key, value)
	s.queued.Add(int64(len(value)))
}

func (s *watchedStore) Get(key string) ([]byte, error) {
	value, err := store.Read(s.Store, key)
	if errors.Is(err, store.ErrUnreadable) {
		s.reads.note(key, err)
	}
	return value, err
}

func (s *watchedStore) behind() bool { return s.queued.Load() > mostQueued }

func (s *watchedStore) Sync() error {
	began := time.Now()
	s.began.Store(&began)
	queued := s.queued.Load()
	err := s.Store.Sync()
	if err == nil {
		s.queued.Add(-queued)
		s.syncs.note(queued, time.Since(began), time.Now())
	}
	s.failed.Store(&err)
	s.began.Store(nil)
	return err
}

// failure is an ErrDiskFull while the last sync failed, the present one has hung, or the reserve is spent.
func (s *watchedStore) failure() error { return s.failureAfter(hungAfter) }

func (s *watchedStore) failureAfter(patience time.Duration) error {
	if began := s.began.Load(); began != nil && time.Since(*began) > patience {
		return errHung(*began)
	}
	if err := s.failed.Load(); err != nil && *err != nil {
		return fmt.Errorf("%w: %w", ErrDiskFull, *err)
	}
	return s.reserve.failure()
}

func errHung(since time.Time) error {
	return fmt.Errorf("%w: it has not answered for %v", ErrDiskFull, time.Since(since).Round(time.Second))
}
