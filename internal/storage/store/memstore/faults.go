package memstore

import (
	"maps"
	"math/rand/v2"
	"slices"
)

// Crash cuts the power and opens the store again. The unsynced puts survive up to some point, recent
// deletes may be undone, and damaged records are skipped and listed by Damage.
func (s *Store) Crash(r *rand.Rand) {
	s.mu.Lock()
	defer s.mu.Unlock()
	keep := share(r)
	undo := share(r)
	for _, c := range s.pending[:min(len(s.pending), int(keep*float64(len(s.pending)+1)))] {
		s.apply(c)
	}
	for _, c := range s.deleted {
		if r.Float64() < undo {
			s.synced[c.key] = c.value
		}
	}
	s.damage = nil
	for _, key := range slices.Sorted(maps.Keys(s.rotten)) {
		delete(s.synced, key)
		s.report(key)
	}
	clear(s.rotten)
	s.visible = maps.Clone(s.synced)
	s.pending = nil
	s.deleted = nil
	s.dirty = false
}

// Corrupt damages up to n synced records, and returns their keys. Nothing shows until one is read,
// or until the next Crash.
func (s *Store) Corrupt(r *rand.Rand, n int) []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	keys := draw(r, s.synced, n)
	for _, key := range keys {
		s.rotten[key] = true
	}
	return keys
}

// SetFull fills or frees the disk. While it is full, a Sync with puts to write fails.
func (s *Store) SetFull(full bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.full = full
}

// FailReads makes each Get for which fail is true return ErrIO, and leaves the record intact. Nil ends that.
func (s *Store) FailReads(fail func(key string) bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.failRead = fail
}

// Clone returns an independent copy, unsynced changes included. Crash the copy to make an image of the disk.
func (s *Store) Clone() *Store {
	s.mu.Lock()
	defer s.mu.Unlock()
	return &Store{
		visible: maps.Clone(s.visible), synced: maps.Clone(s.synced), rotten: maps.Clone(s.rotten),
		pending: slices.Clone(s.pending), deleted: slices.Clone(s.deleted), damage: slices.Clone(s.damage),
		dirty: s.dirty,
	}
}

// share draws a probability that is often exactly none or all.
func share(r *rand.Rand) float64 { return []float64{0, 1, r.Float64()}[r.IntN(3)] }

// draw picks up to n keys, whatever order the map has.
func draw(r *rand.Rand, values map[string][]byte, n int) []string {
	keys := slices.Sorted(maps.Keys(values))
	r.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	return keys[:min(n, len(keys))]
}
