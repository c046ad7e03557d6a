package diskstore

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"lifeboat/internal/storage/store"
	"lifeboat/internal/storage/store/storetest"
)

// A small budget makes small segments, and much compaction.
var withSnapshots = Options{SnapshotFrom: 1, Budget: 100_000}

func valuesOf(t *testing.T, s *Store) map[string]string {
	t.Helper()
	values := map[string]string{}
	for key := range s.List() {
		value, err := s.Get(key)
		storetest.Must(t, err)
		values[key] = string(value)
	}
	return values
}

func TestASnapshotGivesWhatAWholeReplayWouldAfterAnyPowerCut(t *testing.T) {
	for seed := range uint64(4) {
		r, dir, used := rand.New(rand.NewPCG(seed, 9)), t.TempDir(), 0
		for round := range 60 {
			replayed, err := Open(dir, Options{ReadOnly: true})
			storetest.Must(t, err)
			want := valuesOf(t, replayed)
			storetest.Must(t, replayed.Close())
			s, err := Open(dir, withSnapshots)
			storetest.Must(t, err)
			if !maps.Equal(valuesOf(t, s), want) || len(s.Damage()) > 0 {
				t.Fatalf("seed %d, round %d: the values differ, or there is damage: %v", seed, round, s.Damage())
			}
			if len(s.unchecked) > 0 {
				used++
			}
			for step := 0; step < 60 && !s.folder.closed.Load(); step++ {
				if step == round%30 {
					failSteps(t, s, rand.New(rand.NewPCG(seed, uint64(round))))
				}
				changeAtRandom(s, r)
			}
			_ = s.CutPower()
		}
		if used < 30 {
			t.Errorf("seed %d: only %d starts used a snapshot", seed, used)
		}
	}
}

func changeAtRandom(s *Store, r *rand.Rand) {
	switch key, n := fmt.Sprint("key-", r.IntN(40)), r.IntN(60); {
	case n == 0:
		s.writing.Lock()
		s.saveSnapshot(0)
		s.writing.Unlock()
	case n < 10:
		_ = s.Sync() // it may meet a planted failure
	case n < 25:
		s.Delete(key)
	default:
		s.Put(key, bytes.Repeat([]byte{byte(r.Uint32())}, r.IntN(1500)))
	}
}

// snapshotted makes a closed store whose first segment has the key "0", and gives that segment's path.
func snapshotted(t *testing.T) (dir, first string) {
	dir = t.TempDir()
	s, err := Open(dir, withSnapshots)
	storetest.Must(t, err)
	for n := range 40 {
		s.Put(fmt.Sprint(n), make([]byte, 500))
	}
	storetest.Must(t, s.Close())
	labels, _ := listSegments(dir)
	return dir, filepath.Join(dir, labels[0].name())
}

func TestDamageBehindASnapshotIsFoundByAReadOrInTheBackground(t *testing.T) {
	for _, read := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			dir, first := snapshotted(t)
			data, _ := os.ReadFile(first)
			data[100] ^= 1
			storetest.Must(t, os.WriteFile(first, data, 0o600))
			s, err := Open(dir, withSnapshots)
			storetest.Must(t, err)
			defer s.Close()
			if len(s.Damage()) > 0 {
				t.Fatal("the start read the first segment")
			}
			if !read {
				time.Sleep(time.Minute)
			} else if _, err := s.Get("0"); !errors.Is(err, store.ErrDamaged) {
				t.Errorf("the read gave %v", err)
			}
			if _, err := s.Get("1"); err != nil || len(s.Damage()) != 1 {
				t.Errorf("its neighbour gives %v, and the damage is %q", err, s.Damage())
			}
		})
	}
}

func TestASnapshotHidesNoLostOrShortenedSegment(t *testing.T) {
	for name, harm := range map[string]func(string) error{"lost": os.Remove, "shortened": func(path string) error { return os.Truncate(path, 10) }} {
		dir, first := snapshotted(t)
		storetest.Must(t, harm(first))
		s, err := Open(dir, withSnapshots)
		storetest.Must(t, err)
		if _, listed := s.List()["0"]; listed || len(s.Damage()) == 0 {
			t.Errorf("%s: its key is listed: %v; the damage is %q", name, listed, s.Damage())
		}
		storetest.Must(t, s.Close())
	}
}

// The key's first value stays in the first segment. Its tombstone is compacted away after the snapshot, since the key is live again.
func TestAStartFromASnapshotKeepsTheDutyOfACompactedTombstone(t *testing.T) {
	dir, options := t.TempDir(), Options{SnapshotFrom: 1}
	s, err := Open(dir, options)
	storetest.Must(t, err)
	endSegment := func(other string) {
		s.Put(other, make([]byte, 5000))
		storetest.Must(t, s.Sync())
		s.writing.Lock()
		defer s.writing.Unlock()
		s.head = nil
	}
	s.Put("key", []byte("old"))
	endSegment("first")
	s.Delete("key")
	endSegment("second")
	s.Put("key", []byte("new"))
	endSegment("third")

	s.writing.Lock()
	s.snapshotNumber = 0
	s.saveSnapshot(0)
	second := s.index.segments[1]
	data, err := s.contents(second.label, nil)
	s.moving = &compaction{segment: second, rest: slices.Collect(pieces(data, second.salt)), moved: map[string]uint32{}}
	for err == nil && s.moving != nil {
		_, err = s.compact(false)
	}
	s.folder.closed.Store(true) // so that no later snapshot is made
	s.writing.Unlock()
	storetest.Must(t, err)
	_ = s.CutPower()

	s, err = Open(dir, options)
	storetest.Must(t, err)
	s.mu.RLock()
	reach := s.index.places["key"].since
	s.mu.RUnlock()
	storetest.Must(t, s.Close())
	if reach >= second.number {
		t.Errorf("its next tombstone would reach back only to segment %d, and be dropped while the old value is still there", reach)
	}
}
