//go:build unix

package durable

import (
	"syscall"
	"testing"
)

// A child that is being started has a copy of each open file, until it runs its program.
func TestAFolderIsFreedThoughAChildStillHasItOpen(t *testing.T) {
	dir := t.TempDir()
	first, err := Lock(dir)
	if err != nil {
		t.Fatal(err)
	}
	childs, err := syscall.Dup(int(first.folder.Fd()))
	if err != nil {
		t.Fatal(err)
	}
	defer syscall.Close(childs)
	for range 2 {
		if err := first.Close(); err != nil {
			t.Fatal(err)
		}
	}
	second, err := Lock(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer second.Close()
}
