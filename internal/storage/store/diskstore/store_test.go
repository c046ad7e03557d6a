package diskstore

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"lifeboat/internal/storage/durable"
	"lifeboat/internal/storage/store/storetest"
)

var must = storetest.Must

// small makes segments of 4 KB, so that short tests compact often.
var small = Options{Budget: 64 << 10}

func open(t testing.TB, dir string, options Options) *Store {
	t.Helper()
	s, err := Open(dir, options)
	must(t, err)
	t.Cleanup(func() { _ = s.CutPower() })
	return s
}

// settle does at once all that tidy would.
func settle(t testing.TB, s *Store) {
	t.Helper()
	s.writing.Lock()
	defer s.writing.Unlock()
	must(t, s.flush(s.queued()))
	for progress := true; progress; {
		var err error
		progress, err = s.compact(s.crowded())
		must(t, err)
	}
}

func folderSize(t testing.TB, dir string) (bytes int64) {
	files, err := os.ReadDir(dir)
	must(t, err)
	for _, file := range files {
		if info, err := file.Info(); err == nil {
			bytes += info.Size()
		}
	}
	return bytes
}

func subject(t *testing.T, dir string, options Options) storetest.Subject {
	s := open(t, dir, options)
	return storetest.Subject{Store: s, SetFull: s.SetFull, Crash: func(*rand.Rand) storetest.Subject {
		must(t, s.CutPower())
		return subject(t, dir, options)
	}}
}

func TestContract(t *testing.T) {
	for name, options := range map[string]Options{"server": {}, "phone": small} {
		t.Run(name, func(t *testing.T) {
			storetest.Store(t, func(t *testing.T) storetest.Subject { return subject(t, t.TempDir(), options) })
		})
	}
	fileCache, err := OpenFileCache(t.TempDir(), [32]byte{1})
	must(t, err)
	storetest.FileCache(t, fileCache, fileCache.SetFull)
}

func TestOneOwnerAtATime(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "made", "on", "demand")
	s := open(t, dir, Options{})
	if _, err := Open(dir, Options{}); !errors.Is(err, durable.ErrLocked) {
		t.Fatalf("a second owner: %v", err)
	}
	must(t, s.Close())
	open(t, dir, Options{})
}

func TestANewerFormatIsRefused(t *testing.T) {
	dir := t.TempDir()
	must(t, os.WriteFile(filepath.Join(dir, "00000001-0123456789abcdef.v2"), nil, 0o600))
	if _, err := Open(dir, Options{}); err == nil || !strings.Contains(err.Error(), "format 2") {
		t.Fatalf("got %v", err)
	}
}

// A clean close keeps deletes too, so this finds any tombstone that compaction drops too soon.
func TestNothingReturnsAfterCompaction(t *testing.T) {
	for seed := range uint64(20) {
		dir, r, m := t.TempDir(), rand.New(rand.NewPCG(seed, 0)), &storetest.Model{Keys: 150, MaxValue: 1500}
		for range 8 {
			s := open(t, dir, Options{Budget: 48 << 10, NoSync: true})
			must(t, m.Check(s))
			must(t, m.Recover(s))
			for range 300 {
				if m.Change(s, r); r.IntN(5) == 0 {
					settle(t, s)
				}
			}
			must(t, s.Close())
		}
	}
}

func TestTheBudgetHoldsAt85Percent(t *testing.T) {
	const budget = 1 << 20
	dir, r := t.TempDir(), rand.New(rand.NewPCG(1, 0))
	s := open(t, dir, Options{Budget: budget, NoSync: true})
	var keys []string
	live, sizes := 0, map[string]int{}
	for i := range 30000 {
		key, value := fmt.Sprint(i), make([]byte, r.IntN(400))
		if r.IntN(50) == 0 {
			value = make([]byte, r.IntN(40<<10))
		}
		sizes[key] = len(key) + len(value) + 24
		for live += sizes[key]; live > budget*85/100; {
			j := r.IntN(len(keys))
			s.Delete(keys[j])
			live -= sizes[keys[j]]
			keys[j], keys = keys[len(keys)-1], keys[:len(keys)-1]
		}
		s.Put(key, value)
		if keys = append(keys, key); i < 20000 || i%5000 == 0 { // at the end, batches far larger than the budget
			must(t, s.Sync())
		}
	}
	must(t, s.Close())
	if now, peak := s.Size(); peak > budget || folderSize(t, dir) > now+manifestSize(2) {
		t.Errorf("the peak was %d; Size says %d, and the files take %d", peak, now, folderSize(t, dir))
	}
}

// overfill puts over a megabyte in a store, and then a tenth of it again, as receipts do to an outbox. It gives the segments
// that each step wrote.
func overfill(t *testing.T, budget int64) (first, again uint32) {
	const records = 5000
	s := open(t, t.TempDir(), Options{Budget: budget, NoSync: true})
	s.writing.Lock() // so that tidy does none of the work
	defer s.writing.Unlock()
	r := rand.New(rand.NewPCG(1, 0))
	put := func(n int) uint32 {
		before := s.number
		for _, i := range r.Perm(records)[:n] {
			s.Put(fmt.Sprint(i), make([]byte, 200))
		}
		must(t, s.flush(s.queued()))
		return s.number - before
	}
	first, again = put(records), put(records/10)
	if _, peak := s.Size(); peak > s.index.live+budget {
		t.Errorf("with %d bytes live, the peak was %d", s.index.live, peak)
	}
	return first, again
}

func TestASyncOfAnOverfullStoreDoesNotCopyItsLogOverAndOver(t *testing.T) {
	if first, again := overfill(t, 1<<20); again > first/5 {
		t.Errorf("all the records took %d segments, and a tenth of them %d", first, again)
	}
}

func TestASqueezeFreesTheSpace(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir, Options{Budget: 4 << 20})
	for i := range 3000 {
		s.Put(fmt.Sprint(i), make([]byte, 1000))
	}
	must(t, s.Sync())
	s.SetBudget(1 << 20)
	for i := range 3000 {
		if i%4 > 0 {
			s.Delete(fmt.Sprint(i))
		}
	}
	if settle(t, s); folderSize(t, dir) > 1<<20 || len(s.List()) != 750 {
		t.Errorf("%d keys take %d bytes", len(s.List()), folderSize(t, dir))
	}
}

func TestAReaderSeesOneMomentOfABusyOwner(t *testing.T) {
	dir, stop := t.TempDir(), make(chan struct{})
	owner := open(t, dir, small)
	owner.Put("0", make([]byte, 3000))
	owner.Put("fixed", []byte("moved by every compaction"))
	must(t, owner.Sync())
	var wg sync.WaitGroup
	defer wg.Wait()
	defer close(stop)
	wg.Go(func() {
		for i := 1; ; i++ {
			owner.Put(fmt.Sprint(i), make([]byte, 3000))
			owner.Delete(fmt.Sprint(i - 1))
			if err := owner.Sync(); err != nil {
				t.Error(err)
			}
			select {
			case <-stop:
				return
			default:
			}
		}
	})
	for range 300 {
		reader := open(t, dir, Options{ReadOnly: true})
		values, err := storetest.Contents(reader)
		if err != nil || len(values) < 2 || len(values) > 3 || len(reader.Damage()) > 0 {
			t.Fatalf("saw %v, %v, %q", reader.List(), err, reader.Damage())
		}
		if reader.Put("x", nil); !errors.Is(reader.Sync(), ErrReadOnly) {
			t.Fatal("a reader synced a put")
		}
		must(t, reader.Close())
	}
}

func Example_record() {
	fmt.Printf("%x\n", appendRecord(nil, salt{1, 2, 3, 4, 5, 6, 7, 8}, 0, record{kindPut, "k", []byte("v")}))
	// Output: 01020304050607081c5b36e5b4e044050100000001016b76
}
