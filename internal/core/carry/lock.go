package carry

import (
	"io"
	"slices"
	"time"

	"lifeboat/internal/format/stretch"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/pack"
)

const (
	// lockAfter leaves an hour to spare of the day that a lost phone may reveal.
	lockAfter = 23 * time.Hour
	// The stretches that will be due within this time are locked too, so that a day needs few keys.
	lockAhead = 3 * time.Hour
)

// LockOld encrypts the stretches that have been here for nearly a day, with a key that only the site's handover key opens.
// A clock that has been set back counts as time gone by, since it does no harm to lock a stretch early.
func (s *Store) LockOld(wall int64, handoverKey *[32]byte, random io.Reader) {
	olderThan := func(age time.Duration) []Item {
		return slices.DeleteFunc(s.Items(), func(it Item) bool { return it.Locked || max(wall-it.Taken, it.Taken-wall) < age.Milliseconds() })
	}
	if len(olderThan(lockAfter)) > 0 {
		s.lock(olderThan(lockAfter-lockAhead), handoverKey, random)
	}
}

// LockAll is LockOld for a phone that may not read what it carries, however new.
func (s *Store) LockAll(handoverKey *[32]byte, random io.Reader) {
	if readable := slices.DeleteFunc(s.Items(), func(it Item) bool { return it.Locked }); len(readable) > 0 {
		s.lock(readable, handoverKey, random)
	}
}

func (s *Store) lock(items []Item, handoverKey *[32]byte, random io.Reader) {
	key, err := stretch.NewKey(handoverKey, random)
	if err != nil {
		return
	}
	for _, it := range items {
		st, err := s.Read(it)
		if err != nil {
			continue
		}
		if st, err = st.Lock(key, random); err == nil {
			locked := it
			locked.Locked, locked.Key = true, [8]byte(key.Sealed[:])
			s.replace([]Item{it}, locked, pack.Record(st))
		}
	}
}

// sealedKeys reads the keys of the locked stretches.
func (s *Store) sealedKeys() (keys []stretch.SealedKey) {
	found := map[[8]byte]bool{}
	for _, it := range s.Items() {
		if !it.Locked || found[it.Key] || len(keys) == wire.MaxLocks {
			continue
		}
		st, _ := s.Read(it) // if that fails there is no key, and the next stretch is tried
		if key, ok := st.SealedKey(); ok {
			found[it.Key] = true
			keys = append(keys, key)
		}
	}
	return keys
}
