package storetest

import (
	"errors"
	"io"
	"maps"
	"math"
	"testing"

	"lifeboat/internal/storage/store"
)

// FileCache checks the contract of store.FileCache on an empty one.
func FileCache(t *testing.T, fileCache store.FileCache, setFull func(full bool)) {
	data := []byte("0123456789")
	Must(t, fileCache.Put("a", writing([]byte("replaced"))))
	Must(t, fileCache.Put("a", writing(data)))
	Must(t, fileCache.Put("gone", writing(data)))
	clear(data)
	fileCache.Delete("gone")
	setFull(true)
	if fileCache.Put("a", writing(nil)) == nil {
		t.Error("Put succeeded on a full disk")
	}
	if got, err := fileCache.Read("a", 7, 3); err != nil || string(got) != "789" {
		t.Errorf("got %q, %v", got, err)
	}
	for _, r := range [][2]int{{8, 3}, {-1, 1}, {0, -1}, {11, 0}, {1, math.MaxInt}} {
		if _, err := fileCache.Read("a", r[0], r[1]); err == nil {
			t.Errorf("read %d bytes at %d of a file of 10", r[1], r[0])
		}
	}
	if _, err := fileCache.Read("gone", 0, 1); !errors.Is(err, store.ErrMissing) {
		t.Errorf("a deleted file: %v", err)
	}
	if got := fileCache.List(); !maps.Equal(got, map[string]int{"a": 10}) {
		t.Errorf("listed %v", got)
	}
}

func writing(data []byte) func(io.Writer) error {
	return func(w io.Writer) error {
		_, err := w.Write(data)
		return err
	}
}
