package verify

import (
	"strings"
	"testing"
	"testing/fstest"
)

func TestEmptySheetsAndFileManagersFilesAreNotDamage(t *testing.T) {
	damage := sheets(fstest.MapFS{
		".DS_Store": {Data: []byte("x")}, "._a.sheet1": {Data: []byte("x")}, "Thumbs.db": {Data: []byte("x")},
		"empty.sheet1": {}, "garbled.sheet1": {Data: []byte("not a sheet")},
	})
	if len(damage) != 1 || !strings.Contains(damage[0], "garbled") {
		t.Fatalf("only the garbled sheet is damaged, but got %q", damage)
	}
}
