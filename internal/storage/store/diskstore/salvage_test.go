package diskstore

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"lifeboat/internal/storage/store"
	"lifeboat/internal/storage/store/storetest"
)

type badSectors struct {
	data []byte
	bad  func(off int64) bool
}

func (b badSectors) ReadAt(p []byte, off int64) (int, error) {
	if b.bad(off) {
		return 0, syscall.EIO
	}
	return bytes.NewReader(b.data).ReadAt(p, off)
}

func TestRecordsAroundUnreadableSectorsAreRead(t *testing.T) {
	dir, paths := filled(t, 40, Options{})
	image, err := os.ReadFile(paths[0])
	must(t, err)
	data, err := readAround(badSectors{image, func(off int64) bool { return off == 512 || off >= 3584 }}, image[:100], len(image))
	if !errors.Is(err, syscall.EIO) {
		t.Fatalf("got %v", err)
	}
	must(t, os.WriteFile(paths[0], data, 0o600))
	s := open(t, dir, Options{ReadOnly: true})
	for _, i := range []int{4, 11, 34} {
		storetest.Want(t, s, fmt.Sprintf("key %04d", i), value(i))
	}
}

func TestAReaderGetsTheOtherFilesWhenOneCannotBeRead(t *testing.T) {
	dir, paths := filled(t, 100, small)
	must(t, os.Remove(paths[2]))
	must(t, os.Mkdir(paths[2], 0o700)) // it opens, and every read fails
	if s := open(t, dir, Options{ReadOnly: true}); survivors(t, s) != 80 || len(s.Damage()) == 0 {
		t.Fatalf("%d records are left; reported %q", len(s.List()), s.Damage())
	}
}

// unreadable has every read of a file fail, until mend is called.
func unreadable(t *testing.T, path string) (mend func()) {
	must(t, os.Rename(path, path+".away"))
	must(t, os.Mkdir(path, 0o700))
	return func() { must(t, errors.Join(os.Remove(path), os.Rename(path+".away", path))) }
}

func TestAnOwnerStartsWithoutAFileThatCannotBeReadAndLosesNoneOfIt(t *testing.T) {
	for file, hidden := range []int{40, 40, 20} {
		synctest.Test(t, func(t *testing.T) {
			dir, paths := filled(t, 100, small)
			mend := unreadable(t, paths[file])
			if _, err := Open(dir, Options{Whole: true}); err == nil {
				t.Fatal("it opened for an owner that must have all")
			}
			s := open(t, dir, small)
			if survivors(t, s) != 100-hidden || store.Unread(s) == nil {
				t.Fatalf("%d records are left; reported %q", len(s.List()), s.Damage())
			}
			s.Put("key 0100", value(100))
			s.Purge()
			settle(t, s)
			must(t, s.Close())
			mend()
			if s = open(t, dir, small); survivors(t, s) != 101 || len(s.Damage()) > 0 {
				t.Fatalf("once it can be read, %d records are left; reported %q", len(s.List()), s.Damage())
			}
		})
	}
}

func TestARecordInABadSectorIsHiddenButNotDeleted(t *testing.T) {
	dir, paths := filled(t, 10, Options{})
	image, err := os.ReadFile(paths[0])
	must(t, err)
	clear(image[350:560])
	s := &Store{index: index{places: map[string]place{}}}
	labels, err := listSegments(dir)
	must(t, err)
	s.replayUnread(&segment{label: labels[0]}, image, 0)
	if len(s.List()) != 7 || len(s.queued()) > 0 {
		t.Errorf("it lists %v, and has queued %v", s.List(), s.queued())
	}
}

func TestARecordInABadSectorHidesTheValueThatItReplaced(t *testing.T) {
	dir, paths := filled(t, 10, Options{})
	owner := open(t, dir, Options{})
	owner.Put("key 0000", value(77))
	must(t, owner.Close())
	image, err := os.ReadFile(paths[0])
	must(t, err)
	image = bytes.Replace(image, value(77), make([]byte, len(value(77))), 1)
	s := &Store{index: index{places: map[string]place{}}}
	labels, err := listSegments(dir)
	must(t, err)
	s.replayUnread(&segment{label: labels[0]}, image, 0)
	if _, listed := s.List()["key 0000"]; listed || len(s.List()) != 9 {
		t.Errorf("it lists %v", s.List())
	}
}

func TestWhatCanBeReadIsCopiedOutOfAFileThatIsKept(t *testing.T) {
	dir, paths := filled(t, 100, small)
	s := open(t, dir, small)
	s.writing.Lock()
	s.index.segments[0].unread = true
	s.report(s.index.segments[0], store.UnreadPart)
	s.writing.Unlock()
	settle(t, s)
	must(t, s.Close())
	must(t, os.Remove(paths[0]))
	if s = open(t, dir, small); survivors(t, s) != 100 {
		t.Fatalf("%d records are left; reported %q", len(s.List()), s.Damage())
	}
}

func TestAFolderThatIsAwayForAMomentLosesNothing(t *testing.T) {
	dir, _ := filled(t, 100, small)
	s := open(t, dir, small)
	settle(t, s)
	must(t, os.Rename(dir, dir+".away"))
	if _, err := store.Read(s, "key 0000"); !errors.Is(err, store.ErrUnreadable) {
		t.Errorf("a read gave %v", err)
	}
	s.Put("key 0100", value(100))
	if s.Sync() == nil {
		t.Error("synced to a folder that is away")
	}
	s.tidy()
	must(t, os.Rename(dir+".away", dir))
	must(t, s.Sync())
	if settle(t, s); survivors(t, s) != 101 {
		t.Fatalf("%d records are left; reported %q", len(s.List()), s.Damage())
	}
}

func TestAManifestThatCannotBeReadForAMomentStillShowsWhatIsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, paths := filled(t, 100, small)
		must(t, os.Remove(paths[2]))
		time.AfterFunc(time.Second+openPause/2, unreadable(t, filepath.Join(dir, manifestName)))
		if s := open(t, dir, small); len(s.Damage()) == 0 {
			t.Errorf("%d records are left, and nothing is reported", len(s.List()))
		}
	})
}

func TestAnOwnerStartsThoughItsManifestIsNeverRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, _ := filled(t, 100, small)
		unreadable(t, filepath.Join(dir, manifestName))
		if s := open(t, dir, small); survivors(t, s) != 100 {
			t.Errorf("%d records are left; reported %q", len(s.List()), s.Damage())
		}
	})
}
