package diskstore

import (
	"errors"
	"io"
	"maps"
	"testing"
	"testing/synctest"

	"lifeboat/internal/storage/store"
	"lifeboat/internal/storage/store/memstore"
)

func putText(s store.FileCache, name, text string) error {
	return s.Put(name, func(w io.Writer) error {
		_, err := io.WriteString(w, text)
		return err
	})
}

// A slowFileCache takes a file each time that it is told to.
type slowFileCache struct {
	store.FileCache
	next chan struct{}
}

func (s slowFileCache) Put(name string, write func(io.Writer) error) error {
	<-s.next
	return s.FileCache.Put(name, write)
}

func TestASpoolServesFilesThatWaitAndHoldsOnlySoMany(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := slowFileCache{memstore.NewFileCache(), make(chan struct{})}
		spool := NewSpool(disk, 10)
		must(t, putText(spool, "deleted", "12345"))
		synctest.Wait() // it is being written
		must(t, putText(spool, "kept", "67890"))
		if got, err := spool.Read("kept", 1, 3); err != nil || string(got) != "789" {
			t.Errorf("read %q, %v", got, err)
		}
		if _, err := spool.Read("kept", 3, 3); err == nil {
			t.Error("read past the end")
		}
		go func() { must(t, putText(spool, "late", "x")) }()
		synctest.Wait()
		if got := spool.List(); !maps.Equal(got, map[string]int{"deleted": 5, "kept": 5}) {
			t.Errorf("a full spool lists %v", got)
		}
		spool.Delete("deleted")
		close(disk.next)
		synctest.Wait()
		if got := disk.List(); !maps.Equal(got, map[string]int{"kept": 5, "late": 1}) {
			t.Errorf("the disk has %v", got)
		}
		if _, err := spool.Read("deleted", 0, 1); !errors.Is(err, store.ErrMissing) {
			t.Errorf("a deleted file: %v", err)
		}
	})
}

func TestASpoolKeepsWhatAFullDiskRefusedAndTakesNoMore(t *testing.T) {
	disk := memstore.NewFileCache()
	spool := NewSpool(disk, 1<<20)
	disk.SetFull(true)
	must(t, putText(spool, "first", "abc"))
	spool.Flush()
	if putText(spool, "second", "def") == nil {
		t.Error("a file was taken while the disk was full")
	}
	if got, err := spool.Read("first", 0, 3); err != nil || string(got) != "abc" {
		t.Errorf("read %q, %v", got, err)
	}
	disk.SetFull(false)
	must(t, putText(spool, "third", "g"))
	spool.Flush()
	if got := disk.List(); !maps.Equal(got, map[string]int{"first": 3, "third": 1}) {
		t.Errorf("the disk has %v", got)
	}
}

func TestAWaitingFileIsReadAcrossItsPieces(t *testing.T) {
	const text = "abcdefghij"
	var file spooled
	for _, piece := range []string{"abc", "", "d", "efghij"} {
		_, _ = file.Write([]byte(piece))
	}
	for from := range len(text) + 1 {
		for to := from; to <= len(text); to++ {
			if got := string(file.read(from, to-from)); got != text[from:to] {
				t.Errorf("%d to %d is %q", from, to, got)
			}
		}
	}
}
