//go:build js

package browser

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"strings"
	"sync"
	"syscall/js"

	"lifeboat/internal/storage/store"
)

// A Store is a store.Store in IndexedDB, and keeps all of one sync or none of it. It departs from the contract in one
// way: the browser has a Get of a large record wait for a transaction that is under way.
type Store struct {
	db      *database
	syncing sync.Mutex

	mu      sync.Mutex
	records map[string]*record
	changed map[string]bool
	large   map[string]bool // keys that the table of large records may have
	damage  []string
}

// A record is a value, then a checksum of key and value.
type record struct {
	size  int      // of the value
	array js.Value // undefined once a large record is on the disk
}

// OpenStore opens the named store, making it if need be. Every earlier opening can no longer sync.
// Records of up to small bytes are read at each opening, and the rest when they are wanted.
func OpenStore(name string, small int) (*Store, error) {
	db, keys, values, err := openDatabase(name, small)
	if err != nil {
		return nil, fmt.Errorf("opening the browser's storage: %w", err)
	}
	s := &Store{db: db, records: map[string]*record{}, changed: map[string]bool{}, large: map[string]bool{}}
	// Each call into JavaScript is slow, so the keys come over as one string.
	for i, name := range strings.Split(keys.Call("join").String(), ",")[:keys.Length()] {
		key, err := hex.DecodeString(name)
		switch value := values.Index(i); {
		case err == nil && value.Type() == js.TypeNumber:
			s.records[string(key)] = &record{size: value.Int() - crc32.Size}
			s.large[string(key)] = true
		case err == nil && value.InstanceOf(byteArray):
			s.records[string(key)] = &record{size: value.Length() - crc32.Size, array: value}
		default:
			s.damaged(string(key))
			s.large[string(key)] = true
		}
	}
	return s, nil
}

func checksum(key string, value []byte) uint32 {
	return crc32.Update(crc32.ChecksumIEEE([]byte(key)), crc32.IEEETable, value)
}

func (s *Store) damaged(key string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if note := fmt.Sprintf("record %q is damaged", key); !slices.Contains(s.damage, note) {
		s.damage = append(s.damage, note)
	}
}

func (s *Store) find(key string) (r *record, array js.Value) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if r = s.records[key]; r != nil {
		array = r.array
	}
	return r, array
}

// Get implements store.Store.
func (s *Store) Get(key string) ([]byte, error) {
	r, array := s.find(key)
	if r == nil {
		return nil, store.ErrMissing
	}
	if array.IsUndefined() {
		var err error
		if array, err = s.db.readRow(large, hex.EncodeToString([]byte(key))); err != nil {
			return nil, err
		}
		if now, _ := s.find(key); now != r {
			return s.Get(key) // it changed meanwhile
		}
	}
	if array.InstanceOf(byteArray) && array.Length() >= crc32.Size {
		data := toBytes(array)
		value := data[:len(data)-crc32.Size]
		if binary.BigEndian.Uint32(data[len(value):]) == checksum(key, value) {
			return value, nil
		}
		store.KeepRemains(s, key, value)
	}
	s.damaged(key)
	return nil, store.ErrDamaged
}

// Put implements store.Store.
func (s *Store) Put(key string, value []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	array := toArray(binary.BigEndian.AppendUint32(slices.Clip(value), checksum(key, value)))
	s.records[key] = &record{size: len(value), array: array}
	s.changed[key] = true
	if len(value)+crc32.Size > s.db.small {
		s.large[key] = true
	}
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
	for key, r := range s.records {
		sizes[key] = r.size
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
	err := s.db.commit(changes)
	s.mu.Lock()
	defer s.mu.Unlock()
	if err != nil {
		maps.Copy(s.changed, keys)
		return fmt.Errorf("writing to the browser's storage: %w", err)
	}
	for key := range keys {
		switch r := s.records[key]; {
		case s.changed[key]:
		case r != nil && r.size+crc32.Size > s.db.small:
			r.array = js.Undefined()
		default:
			delete(s.large, key)
		}
	}
	return nil
}

func (s *Store) takeChanges() (keys map[string]bool, changes map[string]change) {
	s.mu.Lock()
	defer s.mu.Unlock()
	keys = s.changed
	s.changed = map[string]bool{}
	changes = make(map[string]change, len(keys))
	for key := range keys {
		var array js.Value
		if r := s.records[key]; r != nil {
			array = r.array
		}
		changes[hex.EncodeToString([]byte(key))] = change{record: array, wasLarge: s.large[key]}
	}
	return keys, changes
}

// Erased reports whether the browser has deleted the store, as it does when the site's data is cleared.
func (s *Store) Erased() bool {
	_, err := s.db.get(false)
	return errors.Is(err, ErrErased)
}

// Damage implements store.Store.
func (s *Store) Damage() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.damage)
}
