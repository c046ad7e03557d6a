package verify

import (
	"strings"
	"testing"
	"testing/fstest"
)

func TestEmptyDecodedPagesAndFileManagersFilesAreNotDamage(t *testing.T) {
	damage := decodedPages(fstest.MapFS{
		".DS_Store": {Data: []byte("x")}, "._a.sheet2": {Data: []byte("x")}, "Thumbs.db": {Data: []byte("x")},
		"older.sheet1": {Data: []byte("x")}, "empty.sheet2": {}, "garbled.sheet2": {Data: []byte("not a sheet")},
	})
	if len(damage) != 1 || !strings.Contains(damage[0], "garbled") {
		t.Fatalf("only the garbled file is damaged, but got %q", damage)
	}
}
