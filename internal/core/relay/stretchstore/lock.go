package stretchstore

import (
	"io"
	"math"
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

// A Lock encrypts stretches under one new key.
type Lock struct {
	key    stretch.Key
	spare  *stretch.SealedKey
	random io.Reader
}

// NewLock makes a key that only the openers can get back.
func NewLock(openers Openers, random io.Reader) (l *Lock, err error) {
	l = &Lock{random: random}
	if l.key, err = stretch.NewKey(&openers.Handover, random); err == nil && openers.Rescue != nil {
		l.spare = new(stretch.SealedKey)
		*l.spare, err = l.key.SealTo(openers.Rescue, random)
	}
	return l, err
}

// apply gives a stretch's description and record as they are once it is locked.
func (l *Lock) apply(it Item, st stretch.Stretch) (Item, []byte, error) {
	st, err := st.Lock(l.key, l.random)
	if l.spare != nil {
		st = st.WithSpare(*l.spare)
	}
	it.Locked, it.Key = true, [8]byte(l.key.Sealed[:])
	return it, pack.Record(st), err
}

func (s *Store) lock(items []Item, openers Openers, random io.Reader) {
	lock, err := NewLock(openers, random)
	if err != nil {
		return
	}
	for _, it := range s.joinAll(items) {
		st, err := s.Read(it)
		if err != nil {
			continue
		}
		if locked, record, err := lock.apply(it, st); err == nil {
			s.replace([]Item{it}, locked, record)
		}
	}
}

// joinAll joins those of some stretches that are consecutive, since they can never be joined once they are locked.
// It returns what they have become.
func (s *Store) joinAll(items []Item) (joined []Item) {
	for len(items) > 0 {
		last := items[len(items)-1]
		parts := s.leadingUpTo(last, stretch.MaxWrites, math.MinInt64)
		for i, it := range slices.Backward(parts) {
			if _, listed := slices.BinarySearchFunc(items, it, Item.compare); !listed {
				parts = parts[i+1:]
				break
			}
		}
		if len(parts) > 1 {
			if it, ok := s.merge(parts); ok {
				joined = append(joined, it)
				from, _ := slices.BinarySearchFunc(items, parts[0], Item.compare)
				items = items[:from+len(slices.DeleteFunc(items[from:], func(it Item) bool { return slices.ContainsFunc(parts, it.is) }))]
				continue
			}
		}
		joined, items = append(joined, last), items[:len(items)-1]
	}
	return joined
}

// sealedKeys reads the keys of the locked first copies. A server opens spread copies itself.
func (s *Store) sealedKeys() (keys []stretch.SealedKey) {
	found := map[[8]byte]bool{}
	for _, it := range firstCopies(s.items) {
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
