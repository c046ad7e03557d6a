package diskstore

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"lifeboat/internal/storage/store"
)

func TestALostSectorDoesNotUncoverAnOlderValue(t *testing.T) {
	dir, paths := filled(t, 40, Options{})
	s := open(t, dir, Options{})
	start := s.head.size / sector * sector
	s.Put("key 0000", value(7))
	must(t, s.Close())
	spoil(t, paths[0], func(data []byte) []byte { clear(data[start:]); return data })
	for _, options := range []Options{{ReadOnly: true}, {}, {}} {
		s := open(t, dir, options)
		if got, _ := s.Get("key 0000"); bytes.Equal(got, value(0)) {
			t.Fatalf("with %+v, the value that had been replaced is back", options)
		}
		must(t, s.Close())
	}
}

// replacedLate is a folder of three files. The first has two keys' old values, and the second their new ones.
func replacedLate(t *testing.T, options Options) (dir, second string) {
	dir, _ = filled(t, 41, small)
	options.Budget = small.Budget
	s := open(t, dir, options)
	s.Put("key 0000", value(7))
	s.Put("key 0001", value(7))
	must(t, s.Sync())
	second = filepath.Join(dir, s.index.places["key 0000"].segment.name())
	for i := 41; i < 90; i++ {
		s.Put(fmt.Sprintf("key %04d", i), value(i))
	}
	must(t, s.Close())
	return dir, second
}

func TestALostFileUncoversOnlyWhatMayRevert(t *testing.T) {
	dir, second := replacedLate(t, Options{Revertible: func(key string) bool { return key == "key 0001" }})
	must(t, os.Remove(second))
	s := open(t, dir, small)
	if got, err := s.Get("key 0000"); !errors.Is(err, store.ErrMissing) {
		t.Errorf("the one gives %q, %v", got, err)
	}
	if got, err := s.Get("key 0001"); !bytes.Equal(got, value(1)) {
		t.Errorf("the one that may revert gives %q, %v", got, err)
	}
}

func TestAFileThatCannotBeReadHidesOlderValuesUntilItCan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, second := replacedLate(t, Options{})
		mend := unreadable(t, second)
		for i := range 2 {
			s := open(t, dir, small)
			if got, err := s.Get("key 0000"); err == nil {
				t.Fatalf("at start %d it gives %q", i, got)
			}
			s.Put("other", value(i))
			must(t, s.Close())
		}
		mend()
		if got, err := open(t, dir, small).Get("key 0000"); !bytes.Equal(got, value(7)) {
			t.Errorf("once it can be read, it gives %q, %v", got, err)
		}
	})
}

func TestAStaleManifestHidesNoNewerValue(t *testing.T) {
	dir, second := replacedLate(t, Options{})
	manifest := filepath.Join(dir, manifestName)
	stale, err := os.ReadFile(manifest)
	must(t, err)
	s := open(t, dir, small)
	s.Put("key 0000", value(8))
	must(t, s.Close())
	must(t, os.WriteFile(manifest, stale, 0o600))
	must(t, os.Remove(second))
	if got, err := open(t, dir, small).Get("key 0000"); !bytes.Equal(got, value(8)) {
		t.Errorf("it gives %q, %v", got, err)
	}
}

func TestABadBitInTheLastWriteCostsOneRecordAfterAPowerCut(t *testing.T) {
	const delay = 50 * time.Millisecond
	dir, paths := filled(t, 1, Options{})
	s := open(t, dir, Options{SyncDelay: delay}) // so a step that takes that long is one that syncs
	settle(t, s)
	manifest := filepath.Join(dir, manifestName)
	durable, err := os.ReadFile(manifest)
	must(t, err)
	last := time.Now()
	s.writing.Lock()
	s.folder.intercept = func(step func() error) error {
		err := step()
		if time.Since(last) >= delay {
			durable, _ = os.ReadFile(manifest)
		}
		last = time.Now()
		return err
	}
	s.writing.Unlock()
	s.Put("key 0001", value(1))
	s.Put("key 0002", value(2))
	must(t, s.Sync())
	must(t, s.CutPower())
	must(t, os.WriteFile(manifest, durable, 0o600))
	spoil(t, paths[0], flip(int(s.index.places["key 0001"].off)+50))
	if s = open(t, dir, Options{}); survivors(t, s) != 2 || len(s.Damage()) == 0 {
		t.Errorf("it has %v, and reported %q", s.List(), s.Damage())
	}
}

func TestAVitalValueOutlivesItsFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := small
		options.Vital = func(key string) bool { return key == "key 0000" }
		dir, second := replacedLate(t, options)
		unreadable(t, second)
		for i := range 2 {
			s := open(t, dir, options)
			if got, err := s.Get("key 0000"); !bytes.Equal(got, value(7)) {
				t.Fatalf("at start %d it gives %q, %v", i, got, err)
			}
			must(t, s.Close())
		}
	})
}
