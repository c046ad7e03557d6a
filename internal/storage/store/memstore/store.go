// Package memstore keeps a store and a file cache in memory, and fails them in every way that their
// contracts allow. Each fault is drawn from the caller's generator, so it replays from a seed.
package memstore

import (
	"errors"
	"slices"
	"sync"

	"lifeboat/internal/storage/store"
)

// ErrFull is what a write returns while the disk is full.
var ErrFull = errors.New("no space left on the disk")

// ErrIO is what a read returns when it is made to fail.
var ErrIO = errors.New("input/output error")

// undoable is how many of the latest synced deletes a crash may still undo.
const undoable = 32

// A change is a put, or a delete with the value that it removed.
type change struct {
	key     string
	value   []byte
	deletes bool
}

// A Store is a store.Store in memory.
type Store struct {
	mu       sync.Mutex
	visible  map[string][]byte
	synced   map[string][]byte
	pending  []change
	deleted  []change        // synced deletes that a crash may undo
	rotten   map[string]bool // keys whose synced record is damaged
	damage   []string
	dirty    bool // pending holds a put
	full     bool
	failRead func(key string) bool
}

// New returns an empty store.
func New() *Store {
	return &Store{visible: map[string][]byte{}, synced: map[string][]byte{}, rotten: map[string]bool{}}
}

// Get implements store.Store.
func (s *Store) Get(key string) ([]byte, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	value, ok := s.visible[key]
	if !ok {
		return nil, store.ErrMissing
	}
	if s.failRead != nil && s.failRead(key) {
		return nil, ErrIO
	}
	if s.rotten[key] && !slices.ContainsFunc(s.pending, about(key)) {
		s.report(key)
		return nil, store.ErrDamaged
	}
	return value, nil
}

// Put implements store.Store.
func (s *Store) Put(key string, value []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.visible[key] = value
	s.pending = append(s.pending, change{key: key, value: value})
	s.dirty = true
}

// Delete implements store.Store.
func (s *Store) Delete(key string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if value, ok := s.visible[key]; ok {
		delete(s.visible, key)
		s.pending = append(s.pending, change{key: key, value: value, deletes: true})
	}
}

// List implements store.Store.
func (s *Store) List() map[string]int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return lengths(s.visible)
}

// Sync implements store.Store.
func (s *Store) Sync() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.full && s.dirty {
		return ErrFull
	}
	for _, c := range s.pending {
		s.apply(c)
	}
	s.pending = nil
	s.dirty = false
	return nil
}

// Damage implements store.Store.
func (s *Store) Damage() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.damage)
}

// Dirty reports whether a Sync would have puts to write.
func (s *Store) Dirty() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.dirty
}

// apply moves one change to the disk.
func (s *Store) apply(c change) {
	s.deleted = slices.DeleteFunc(s.deleted, about(c.key))
	delete(s.rotten, c.key)
	if !c.deletes {
		s.synced[c.key] = c.value
		return
	}
	delete(s.synced, c.key)
	s.deleted = append(s.deleted[max(0, len(s.deleted)+1-undoable):], c)
}

func (s *Store) report(key string) {
	if line := store.DamagedRecord(key); !slices.Contains(s.damage, line) {
		s.damage = append(s.damage, line)
	}
}

func about(key string) func(change) bool { return func(c change) bool { return c.key == key } }

func lengths(values map[string][]byte) map[string]int {
	list := make(map[string]int, len(values))
	for key, value := range values {
		list[key] = len(value)
	}
	return list
}
