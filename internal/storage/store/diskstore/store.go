package diskstore

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lifeboat/internal/storage/store"
)

// Options adjust a store. The zero value suits a server.
type Options struct {
	// Budget bounds the folder's size, so long as the live records, each with store.Overhead, stay under
	// 85% of it. Nothing is refused or dropped to meet it. Zero means no bound.
	Budget int64
	// ReadOnly takes no lock and changes no file. It shows the folder as it was when opened,
	// even while its owner is writing.
	ReadOnly bool
	// MarkBlank has an owner write a manifest before it has any record, and a reader expect one. A blank store is then
	// not like a copy that was stopped before its first segment.
	MarkBlank bool
	// Whole has an owner fail if a file gives read errors, where it would otherwise go on without some records.
	Whole bool
	// Revertible, if it is set, picks the keys whose older value is better than none, should damage destroy the newest.
	Revertible func(key string) bool
	// Vital, if it is set, picks a few keys whose values, of up to 511 bytes, are given even if their part of the log is not.
	Vital func(key string) bool
	// Spillable, if it is set, picks those of the vital keys that may be many. One that is deleted may come back at the next Open.
	Spillable func(key string) bool
	// SnapshotFrom, if it is set, is the size from which the store keeps a snapshot of its index. Open then reads only the
	// end of the log, and checks the rest in the background. A store with vital keys keeps none.
	SnapshotFrom int64
	// Remember, if it is set, has an owner check its files over and over. It picks the keys whose values are also kept in
	// memory, read from there, and written again if their records are damaged. It is told how many bytes are kept so far.
	Remember func(key string, bytes int) bool
	// SyncDelay is added to each fsync, to stand in for a slow card.
	SyncDelay time.Duration
	// Throttle, if it is set, is called before each write with its size, and waits as a slow card would.
	Throttle func(bytes int)
	// NoSync lets Sync return before puts are durable, or even written. It is for filling a drill's site.
	NoSync bool
}

// A Store is a store.Store in a folder.
type Store struct {
	folder    folder
	lock      io.Closer          // nil when read-only
	pinned    map[label]*os.File // when read-only: every segment, held open against the owner's compaction
	whole     bool               // as in Options
	markBlank bool
	tries     int // how often it has waited for a file to become readable
	budget    atomic.Int64
	tidying   atomic.Bool // a goroutine is waiting to tidy

	snapshotFrom int64       // as in Options
	unchecked    []unchecked // what Open took from a snapshot

	// writing is held across each change to the disk. No reader takes it.
	writing sync.Mutex
	head    *segment    // takes the next records; nil if they need a new one
	number  uint32      // the highest segment number used
	torn    bool        // the head's file may hold bytes beyond its size
	moving  *compaction // under way

	snapshotNumber uint32    // the highest segment number in the last snapshot
	snapshotAt     time.Time // when that was written

	// mu is never held across a system call. Changing the index takes both locks.
	mu     sync.RWMutex
	index  index
	queue  queue
	damage []string
	peak   int64
	// purgeAt is what queue.written must reach for a purge to begin, or zero if none is due.
	purgeAt uint64
}

// Get implements store.Store.
func (s *Store) Get(key string) ([]byte, error) {
	queued, at := s.lookup(key)
	for at.segment != nil {
		if value, ok := s.recall(key); ok {
			return value, nil
		}
		value, err := s.read(key, at)
		if err == nil {
			return value, nil
		}
		was := at
		queued, at = s.lookup(key)
		if at.segment != was.segment || at.off != was.off {
			continue // it moved while we read
		}
		if errors.Is(err, store.ErrDamaged) {
			s.report(at.segment, store.DamagedRecord(key))
		}
		return nil, err
	}
	if queued.kind != kindPut {
		return nil, store.ErrMissing
	}
	return queued.value, nil
}

// lookup returns a key's queued change, or else its place, or neither.
func (s *Store) lookup(key string) (record, place) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if r, ok := s.queue.find(key); ok {
		return r, place{}
	}
	return record{}, s.index.places[key]
}

func (s *Store) read(key string, at place) ([]byte, error) {
	buf := make([]byte, recordSize(key, int(at.length)))
	err := s.open(at.segment.label, func(file *os.File) error {
		_, err := file.ReadAt(buf, int64(at.off))
		return err
	})
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	p, ok := parse(buf, at.segment.salt, int64(at.off))
	if !ok || p.kind != kindPut || p.key != key {
		return nil, store.ErrDamaged
	}
	if !p.whole {
		store.KeepRemains(s, key, p.value)
		return nil, store.ErrDamaged
	}
	return p.value, nil
}

// open lends a segment's file for reading.
func (s *Store) open(l label, use func(*os.File) error) error {
	if file := s.pinned[l]; file != nil {
		return use(file)
	}
	file, err := openToRead(s.folder.path(l.name()))
	if err != nil {
		return err
	}
	defer file.Close()
	return use(file)
}

// Put implements store.Store.
func (s *Store) Put(key string, value []byte) {
	if len(key) > maxKey {
		panic(fmt.Sprintf("diskstore: a key of %d bytes", len(key)))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	r := record{kindPut, key, value}
	s.queue.push(r, r.size())
}

// Delete implements store.Store.
func (s *Store) Delete(key string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	r, queued := s.queue.find(key)
	if at, stored := s.index.places[key]; r.kind == kindPut || stored && !queued {
		s.queue.push(record{kind: kindTombstone, key: key}, recordSize(key, int(at.length)))
	}
}

// List implements store.Store.
func (s *Store) List() map[string]int {
	s.mu.RLock()
	defer s.mu.RUnlock()
	list := make(map[string]int, len(s.index.places))
	for key, at := range s.index.places {
		list[key] = int(at.length)
	}
	for _, r := range s.queue.records {
		list[r.key] = len(r.value)
		if r.kind != kindPut {
			delete(list, r.key)
		}
	}
	return list
}

// Damage implements store.Store.
func (s *Store) Damage() []string {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.Clone(s.damage)
}

// maxDamage bounds the report of a disk that is rotten throughout.
const maxDamage = 1000

// report notes damage in a segment, once.
func (s *Store) report(seg *segment, what string) {
	line := seg.name() + ": " + what
	s.mu.Lock()
	defer s.mu.Unlock()
	seg.damaged = true
	if len(s.damage) < maxDamage && !slices.Contains(s.damage, line) {
		s.damage = append(s.damage, line)
	}
}
