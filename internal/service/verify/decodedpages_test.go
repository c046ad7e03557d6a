package verify

import (
	"bytes"
	"io/fs"
	"os"
	"strings"
	"testing"
	"testing/fstest"

	"lifeboat/internal/storage/store/diskstore"
)

func TestEmptyDecodedPagesAndFileManagersFilesAreNotDamage(t *testing.T) {
	dir := t.TempDir()
	err := os.CopyFS(dir, fstest.MapFS{
		".encrypted": {Mode: fs.ModeDir},
		".DS_Store":  {Data: []byte("x")}, "._a.sheet5": {Data: []byte("x")}, "Thumbs.db": {Data: []byte("x")},
		"older.sheet1": {Data: []byte("x")}, "empty.sheet5": {}, "garbled.sheet5": {Data: bytes.Repeat([]byte("not a sheet"), 9)},
	})
	if err != nil {
		t.Fatal(err)
	}
	damage := decodedPages(diskstore.ReadFileCache(dir, [32]byte{}))
	if len(damage) != 1 || !strings.Contains(damage[0], "garbled") {
		t.Fatalf("only the garbled file is damaged, but got %q", damage)
	}
}
