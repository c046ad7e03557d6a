package diskstore

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"lifeboat/internal/storage/store"
	"lifeboat/internal/storage/store/storetest"
)

func value(i int) []byte { return bytes.Repeat([]byte{byte(i + 1)}, 70) }

// filled closes a store of n records of 100 bytes, and returns its segments' paths.
func filled(t *testing.T, n int, options Options) (dir string, paths []string) {
	dir = t.TempDir()
	s := open(t, dir, options)
	for i := range n {
		s.Put(fmt.Sprintf("key %04d", i), value(i))
	}
	must(t, s.Close())
	paths, err := filepath.Glob(filepath.Join(dir, "*.v1"))
	must(t, err)
	return dir, paths
}

func spoil(t *testing.T, path string, change func([]byte) []byte) {
	t.Helper()
	data, err := os.ReadFile(path)
	must(t, err)
	must(t, os.WriteFile(path, change(data), 0o600))
}

func flip(at int) func([]byte) []byte {
	return func(data []byte) []byte {
		data[at] ^= 1 << (at % 8)
		return data
	}
}

// survivors checks that every record that is listed is right, and counts them.
func survivors(t *testing.T, s *Store) int {
	t.Helper()
	for key := range s.List() {
		var i int
		_, _ = fmt.Sscanf(key, "key %d", &i)
		storetest.Want(t, s, key, value(i))
	}
	return len(s.List())
}

func TestEveryFlipCostsOneRecordAndIsReported(t *testing.T) {
	dir, paths := filled(t, 4, Options{})
	for at := range 400 {
		spoil(t, paths[0], flip(at))
		s := open(t, dir, Options{ReadOnly: true})
		key := fmt.Sprintf("key %04d", at/100)
		_, err := s.Get(key)
		if s.Delete(key); err == nil || survivors(t, s) != 3 || len(s.Damage()) != 1 {
			t.Fatalf("a flip at %d left %v, and reported %q", at, s.List(), s.Damage())
		}
		must(t, s.Close())
		spoil(t, paths[0], flip(at))
	}
}

func TestDamageIsReportedThenClearedAway(t *testing.T) {
	for name, c := range map[string]struct {
		file, lost int
		change     func([]byte) []byte
	}{
		"zeroed page":   {0, 6, func(d []byte) []byte { clear(d[512:1024]); return d }},
		"cut in a file": {0, 10, func(d []byte) []byte { return d[:3000] }},
		"cut tail":      {2, 1, func(d []byte) []byte { return d[:len(d)-1] }},
		"whole records": {2, 2, func(d []byte) []byte { return d[:len(d)-200] }},
		"emptied":       {2, 20, func([]byte) []byte { return nil }},
		"missing file":  {1, 40, nil},
	} {
		t.Run(name, func(t *testing.T) {
			dir, paths := filled(t, 100, small)
			if c.change == nil {
				must(t, os.Remove(paths[c.file]))
			} else {
				spoil(t, paths[c.file], c.change)
			}
			s := open(t, dir, small)
			if survivors(t, s) != 100-c.lost || len(s.Damage()) == 0 {
				t.Fatalf("%d records are left; reported %q", len(s.List()), s.Damage())
			}
			s.Put("key 0100", value(100))
			settle(t, s)
			must(t, s.Close())
			if s = open(t, dir, small); survivors(t, s) != 101-c.lost || len(s.Damage()) > 0 {
				t.Fatalf("next time, %d records are left; reported %q", len(s.List()), s.Damage())
			}
		})
	}
}

func TestADamagedValueDoesNotUncoverAnOlderOne(t *testing.T) {
	for _, reopen := range []bool{false, true} {
		dir, _ := filled(t, 40, small)
		s := open(t, dir, small)
		s.Put("key 0000", value(7))
		must(t, s.Sync())
		spoil(t, filepath.Join(dir, s.index.places["key 0000"].segment.name()), flip(99))
		if reopen {
			must(t, s.CutPower())
			s = open(t, dir, small)
		}
		if _, err := s.Get("key 0000"); err == nil || len(s.Damage()) != 1 {
			t.Fatalf("got %v, %q", err, s.Damage())
		}
		settle(t, s)
		must(t, s.CutPower())
		if _, err := open(t, dir, small).Get("key 0000"); !errors.Is(err, store.ErrMissing) {
			t.Fatalf("after compaction: %v", err)
		}
	}
}

func TestRecordsInsideAValueAreNotRecords(t *testing.T) {
	dir, paths := filled(t, 3, Options{})
	image, err := os.ReadFile(paths[0])
	must(t, err)
	s := open(t, dir, Options{})
	s.Delete("key 0001")
	s.Put("a copy of this very segment", image)
	s.Put("key 0003", value(3))
	must(t, s.Close())
	spoil(t, paths[0], flip(int(s.index.places["a copy of this very segment"].off)))
	s = open(t, dir, Options{})
	if _, err := s.Get("key 0001"); err == nil || survivors(t, s) != 3 {
		t.Fatalf("got %v", s.List())
	}
}

func TestWritesGoOnWhenTheHeadIsDeleted(t *testing.T) {
	dir, paths := filled(t, 3, Options{})
	s := open(t, dir, Options{})
	must(t, os.Remove(paths[0]))
	if s.Put("key 0003", value(3)); s.Sync() == nil {
		t.Fatal("synced to a file that is gone")
	}
	must(t, s.Sync())
	if settle(t, s); survivors(t, s) != 1 || len(s.Damage()) == 0 {
		t.Fatalf("got %v, %q", s.List(), s.Damage())
	}
}

func FuzzPieces(f *testing.F) {
	r := record{kindPut, "key", storetest.Bytes(rand.New(rand.NewPCG(1, 0)), 20)}
	f.Add(appendRecord(appendRecord(nil, salt{1}, 0, r), salt{1}, r.size(), record{kindTombstone, "key", span{1, 2}.bytes()}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var end int64
		for p := range pieces(data, salt{1}) {
			if p.off != end || p.end <= p.off || p.whole && !bytes.Equal(appendRecord(nil, salt{1}, p.off, p.record), data[p.off:p.end]) {
				t.Fatalf("after %d came %+v", end, p)
			}
			end = p.end
		}
		if end != int64(len(data)) {
			t.Fatalf("the pieces end at %d of %d", end, len(data))
		}
	})
}
