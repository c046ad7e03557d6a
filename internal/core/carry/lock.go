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

// Openers is the public keys for which stretches are locked.
type Openers struct {
	Handover [32]byte  // the site's servers'
	Rescue   *[32]byte // which any three phones open, as they do a holder's runs; nil until the phone has its keys
}

// LockOld encrypts the stretches that have been here for nearly a day.
// A clock that has been set back counts as time gone by, since it does no harm to lock a stretch early.
func (s *Store) LockOld(wall int64, openers Openers, random io.Reader) {
	olderThan := func(age time.Duration) []Item {
		return slices.DeleteFunc(s.Items(), func(it Item) bool { return it.Locked || max(wall-it.Taken, it.Taken-wall) < age.Milliseconds() })
	}
	if len(olderThan(lockAfter)) > 0 {
		s.lock(olderThan(lockAfter-lockAhead), openers, random)
	}
}

// LockAll is LockOld for a phone that may not read what it carries, however new.
func (s *Store) LockAll(openers Openers, random io.Reader) {
	if readable := slices.DeleteFunc(s.Items(), func(it Item) bool { return it.Locked }); len(readable) > 0 {
		s.lock(readable, openers, random)
	}
}

func (s *Store) lock(items []Item, openers Openers, random io.Reader) {
	key, err := stretch.NewKey(&openers.Handover, random)
	var spare stretch.SealedKey
	if err == nil && openers.Rescue != nil {
		spare, err = key.SealTo(openers.Rescue, random)
	}
	if err != nil {
		return
	}
	for _, it := range items {
		st, err := s.Read(it)
		if err != nil {
			continue
		}
		if st, err = st.Lock(key, random); err == nil {
			if openers.Rescue != nil {
				st = st.WithSpare(spare)
			}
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
