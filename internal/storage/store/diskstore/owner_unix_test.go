//go:build unix

package diskstore

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"lifeboat/internal/storage/durable"
)

func TestDeletingTheLockFileLetsInNoSecondOwner(t *testing.T) {
	dir := t.TempDir()
	first := open(t, dir, Options{})
	must(t, os.Remove(filepath.Join(dir, durable.LockName)))
	if _, err := Open(dir, Options{}); !errors.Is(err, durable.ErrLocked) {
		t.Fatalf("a second owner: %v", err)
	}
	first.Put("allergy", []byte("latex"))
	must(t, first.Close())
	if value, err := open(t, dir, Options{}).Get("allergy"); string(value) != "latex" {
		t.Errorf("the next owner reads %q, %v", value, err)
	}
}

func TestAnOwnerDoesNotWriteToAFolderThatHasTakenItsPlace(t *testing.T) {
	dir, aside := filepath.Join(t.TempDir(), "store"), filepath.Join(t.TempDir(), "aside")
	first := open(t, dir, Options{})
	first.Put("note", []byte("admitted"))
	must(t, first.Sync())
	must(t, os.Rename(dir, aside))
	must(t, os.CopyFS(dir, os.DirFS(aside)))
	second := open(t, dir, Options{})
	second.Put("allergy", []byte("latex"))
	must(t, second.Sync())

	first.Put("dose", []byte("morphine, 5 mg"))
	if first.Sync() == nil {
		t.Error("the first owner has confirmed a write")
	}
	must(t, first.CutPower())
	must(t, second.Close())
	if value, err := open(t, dir, Options{}).Get("allergy"); string(value) != "latex" {
		t.Errorf("the second owner's write is now %q, %v", value, err)
	}
}
