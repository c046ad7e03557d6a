package diskstore

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"lifeboat/internal/store/storetest"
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
