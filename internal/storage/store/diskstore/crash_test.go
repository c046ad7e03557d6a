package diskstore

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"lifeboat/internal/storage/store/storetest"
)

// tear undoes part of what was appended to each segment since it had the given size: it cuts the end off,
// and zeroes sectors of the rest, as a disk may when it loses power before an fsync returns.
func tear(t *testing.T, dir string, before map[label]int64, r *rand.Rand) {
	for l, size := range segmentSizes(dir) {
		if size <= before[l] {
			continue
		}
		path := filepath.Join(dir, l.name())
		data, _ := os.ReadFile(path)
		data = data[:min(size, before[l]+r.Int64N(2*(size-before[l])))]
		for off := int(before[l]); off < len(data); off += 256 {
			if r.IntN(4) == 0 {
				clear(data[off:min(off+256, len(data))])
			}
		}
		if err := os.WriteFile(path, data, 0o600); err != nil {
			t.Error(err)
		}
	}
}

func segmentSizes(dir string) map[label]int64 {
	sizes := map[label]int64{}
	labels, _ := listSegments(dir)
	for _, l := range labels {
		if info, err := os.Stat(filepath.Join(dir, l.name())); err == nil {
			sizes[l] = info.Size()
		}
	}
	return sizes
}

// failSteps makes one step in ten fail: before it is done, once it is done, or halfway. One failure in four
// is a power cut.
func failSteps(t *testing.T, s *Store, r *rand.Rand) {
	s.writing.Lock()
	defer s.writing.Unlock()
	s.folder.intercept = func(step func() error) error {
		if r.IntN(10) > 0 {
			return step()
		}
		before := segmentSizes(s.folder.dir)
		if how := r.IntN(3); how > 0 && step() == nil && how > 1 {
			tear(t, s.folder.dir, before, r)
		}
		s.folder.closed.Store(r.IntN(4) == 0)
		return errors.New("planted failure")
	}
}

func TestAnyStepMayFailOrLosePower(t *testing.T) {
	for seed := range uint64(8) {
		dir, r, m := t.TempDir(), rand.New(rand.NewPCG(seed, 0)), &storetest.Model{Keys: 60, MaxValue: 1500}
		for life := range uint64(50) {
			m.Unordered = (&Store{folder: folder{dir: dir}}).readManifest().synced == nil
			s := open(t, dir, Options{Budget: 32 << 10})
			if err := m.Recover(s); err != nil || len(s.Damage()) > 0 {
				t.Fatalf("seed %d, life %d: %v, %q", seed, life, err, s.Damage())
			}
			failSteps(t, s, rand.New(rand.NewPCG(seed, life+1)))
			for !s.folder.closed.Load() {
				if m.Change(s, r); r.IntN(6) == 0 {
					_ = m.Sync(s)
				}
			}
			must(t, m.Check(s))
			must(t, s.CutPower())
			if r.IntN(4) == 0 {
				_ = os.Truncate(filepath.Join(dir, manifestName), r.Int64N(40))
			}
		}
	}
}

// owning opens a store with something standing before each of its steps, the first included.
func owning(t *testing.T, dir string, intercept func(step func() error) error) *Store {
	s := &Store{folder: folder{dir: dir, intercept: intercept}, index: index{places: map[string]place{}}}
	must(t, s.own())
	t.Cleanup(func() { _ = s.CutPower() })
	return s
}

func TestRecordsThatOnlyTheCacheHeldAreWrittenAfresh(t *testing.T) {
	dir, paths := filled(t, 3, Options{})
	must(t, os.Remove(filepath.Join(dir, manifestName))) // as if no fsync had succeeded
	evict := sync.OnceFunc(func() { spoil(t, paths[0], func(data []byte) []byte { return make([]byte, len(data)) }) })
	s := owning(t, dir, func(step func() error) error { evict(); return step() })
	if n := survivors(t, s); n != 3 {
		t.Fatalf("%d of the 3 records that were read at the start are on the disk", n)
	}
}

func TestTheNameOfAFolderWithNoRecordsIsSynced(t *testing.T) {
	syncs := 0
	if owning(t, t.TempDir(), func(step func() error) error { syncs++; return step() }); syncs != 1 {
		t.Fatalf("%d syncs: whoever made the folder may have died before its own", syncs)
	}
}

func TestASegmentWhoseNameFailedToSyncIsMadeAgain(t *testing.T) {
	const nameSync = 3 // after the folder's own name, and the first write
	dir, steps := t.TempDir(), 0
	s := owning(t, dir, func(step func() error) error {
		if steps++; steps == nameSync {
			return errors.New("planted failure")
		}
		return step()
	})
	s.Put("k", []byte("v"))
	if err := s.Sync(); err == nil || len(segmentSizes(dir)) > 0 {
		t.Fatalf("Sync gave %v, and left %v", err, segmentSizes(dir))
	}
	must(t, s.Sync())
	must(t, s.CutPower())
	_, err := open(t, dir, Options{}).Get("k")
	must(t, err)
}
