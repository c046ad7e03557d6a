// Package atomicstore makes each Sync of a store all or nothing, deletions included. The app's chart cache needs that,
// and a browser's database gives it.
//
// Each value that is put gets a new numbered slot in the store beneath. A Sync adds an index from keys to slots. The store
// beneath keeps puts in order, so an index that survives a crash finds all its slots. A slot is deleted only once an index
// that leaves it out is durable. If the index is damaged the store opens empty, so it is only for what can be made again.
package atomicstore

import (
	"errors"
	"maps"
	"strconv"
	"sync"

	"lifeboat/internal/model/pack"
	"lifeboat/internal/storage/store"
)

const indexKey = "index"

// A Store is a store.Store whose syncs are atomic.
type Store struct {
	beneath store.Store
	syncing sync.Mutex // held for the whole of a Sync

	mu       sync.Mutex        // guards all below
	slots    map[string]uint64 // by key
	lastSlot uint64
	unused   []uint64 // slots that the durable index may still name
	changed  bool     // since the index was last put
	purged   bool     // since a slot was last deleted
}

// An entry is one line of the stored index. Keys are bytes, since they need not be text.
type entry struct {
	_    struct{} `cbor:",toarray"`
	Key  []byte
	Slot uint64
}

// Open takes over a store, and drops whatever was put in it after the last complete Sync. If the index or any part of the
// store is unreadable, it changes nothing and fails.
func Open(beneath store.Store) (*Store, error) {
	s := &Store{beneath: beneath, slots: map[string]uint64{}}
	var index []entry
	if err := store.Unread(beneath); err != nil { // that part may have a newer index
		return nil, err
	}
	if err := pack.Load(beneath, indexKey, &index); errors.Is(err, store.ErrUnreadable) {
		return nil, err
	} else if err != nil {
		index = nil
		beneath.Put(indexKey, pack.Record(index))
	}
	strays := maps.Clone(beneath.List())
	delete(strays, indexKey)
	for _, e := range index {
		s.slots[string(e.Key)] = e.Slot
		s.lastSlot = max(s.lastSlot, e.Slot)
		delete(strays, slotKey(e.Slot))
	}
	for key := range strays {
		beneath.Delete(key)
	}
	return s, nil
}

func slotKey(slot uint64) string { return strconv.FormatUint(slot, 10) }

// Get implements store.Store.
func (s *Store) Get(key string) ([]byte, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	slot, found := s.slots[key]
	if !found {
		return nil, store.ErrMissing
	}
	return s.beneath.Get(slotKey(slot))
}

// Put implements store.Store.
func (s *Store) Put(key string, value []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.release(key)
	s.lastSlot++
	s.slots[key] = s.lastSlot
	s.changed = true
	s.beneath.Put(slotKey(s.lastSlot), value)
}

// Delete implements store.Store.
func (s *Store) Delete(key string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.release(key)
}

func (s *Store) release(key string) {
	if slot, found := s.slots[key]; found {
		delete(s.slots, key)
		s.unused = append(s.unused, slot)
		s.changed = true
	}
}

// List implements store.Store.
func (s *Store) List() map[string]int {
	s.mu.Lock()
	defer s.mu.Unlock()
	bySlot := s.beneath.List()
	lengths := make(map[string]int, len(s.slots))
	for key, slot := range s.slots {
		lengths[key] = bySlot[slotKey(slot)]
	}
	return lengths
}

// Sync implements store.Store.
func (s *Store) Sync() error {
	s.syncing.Lock()
	defer s.syncing.Unlock()
	freed := s.putIndex()
	if err := s.beneath.Sync(); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, slot := range s.unused[:freed] {
		s.beneath.Delete(slotKey(slot))
		s.purged = false
	}
	s.unused = s.unused[freed:]
	return nil
}

// putIndex returns how many of the unused slots the index leaves out.
func (s *Store) putIndex() (freed int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.changed {
		index := make([]entry, 0, len(s.slots))
		for key, slot := range s.slots {
			index = append(index, entry{Key: []byte(key), Slot: slot})
		}
		s.beneath.Put(indexKey, pack.Record(index))
		s.changed = false
	}
	return len(s.unused)
}

// Damage implements store.Store.
func (s *Store) Damage() []string { return s.beneath.Damage() }

// SyncAndPurge syncs, and then has the store beneath clear the unused slots out of its files, if it can.
// It costs nothing if no slot has fallen out of use since it was last called.
func (s *Store) SyncAndPurge() error {
	purger, purges := s.beneath.(store.Purger)
	if err := s.Sync(); err != nil || !purges {
		return err
	}
	s.mu.Lock()
	if !s.purged {
		purger.Purge()
		s.purged, s.changed = true, true // deletions reach the disk only with a later put
	}
	s.mu.Unlock()
	return s.Sync()
}
