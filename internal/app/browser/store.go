//go:build js

package browser

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"sync"
	"syscall/js"

	"lifeboat/internal/store"
)

// A Store is a store.Store in IndexedDB. Each record is its value, then a checksum of key and value.
// Records stay in JavaScript's memory, which shrinks again as WebAssembly's never does.
type Store struct {
	db      database
	syncing sync.Mutex

	mu      sync.Mutex
	records map[string]js.Value
	changed map[string]bool
	damage  []string
}

// OpenStore opens the named store, making it if need be. Every earlier opening can no longer sync.
func OpenStore(name string) (*Store, error) {
	db, keys, values, err := openDatabase(name)
	if err != nil {
		return nil, fmt.Errorf("opening the browser's storage: %w", err)
	}
	s := &Store{db: db, records: map[string]js.Value{}, changed: map[string]bool{}}
	array := js.Global().Get("Uint8Array")
	for i := range keys.Length() {
		key, err := hex.DecodeString(keys.Index(i).String())
		if record := values.Index(i); err == nil && record.InstanceOf(array) && record.Length() >= crc32.Size {
			s.records[string(key)] = record
		} else {
			s.damage = append(s.damage, fmt.Sprintf("record %q is unreadable", key))
		}
	}
	return s, nil
}

func checksum(key string, value []byte) uint32 {
	return crc32.Update(crc32.ChecksumIEEE([]byte(key)), crc32.IEEETable, value)
}

// Get implements store.Store.
func (s *Store) Get(key string) ([]byte, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	record, ok := s.records[key]
	if !ok {
		return nil, store.ErrMissing
	}
	data := toBytes(record)
	value := data[:len(data)-crc32.Size]
	if binary.BigEndian.Uint32(data[len(value):]) != checksum(key, value) {
		if note := fmt.Sprintf("record %q fails its checksum", key); !slices.Contains(s.damage, note) {
			s.damage = append(s.damage, note)
		}
		return nil, store.ErrDamaged
	}
	return value, nil
}

// Put implements store.Store.
func (s *Store) Put(key string, value []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.records[key] = toArray(binary.BigEndian.AppendUint32(slices.Clip(value), checksum(key, value)))
	s.changed[key] = true
}

// Delete implements store.Store.
func (s *Store) Delete(key string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.records, key)
	s.changed[key] = true
}

// List implements store.Store.
func (s *Store) List() map[string]int {
	s.mu.Lock()
	defer s.mu.Unlock()
	sizes := make(map[string]int, len(s.records))
	for key, record := range s.records {
		sizes[key] = record.Length() - crc32.Size
	}
	return sizes
}

// Sync implements store.Store with one transaction.
func (s *Store) Sync() error {
	s.syncing.Lock()
	defer s.syncing.Unlock()
	keys, changes := s.takeChanges()
	if len(keys) == 0 {
		return nil
	}
	if err := s.db.commit(changes); err != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		maps.Copy(s.changed, keys)
		return fmt.Errorf("writing to the browser's storage: %w", err)
	}
	return nil
}

func (s *Store) takeChanges() (keys map[string]bool, changes map[string]js.Value) {
	s.mu.Lock()
	defer s.mu.Unlock()
	keys, s.changed = s.changed, map[string]bool{}
	changes = make(map[string]js.Value, len(keys))
	for key := range keys {
		changes[hex.EncodeToString([]byte(key))] = s.records[key]
	}
	return keys, changes
}

// Damage implements store.Store.
func (s *Store) Damage() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.damage)
}
