package usbcopy

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

func TestADiskIsGoneOnceTheKernelListsOnlyOthers(t *testing.T) {
	list := t.TempDir()
	if unlisted(list, unix.Mkdev(8, 16)) {
		t.Error("a disk is gone where none is listed")
	}
	if err := os.Symlink("../../devices/sda", filepath.Join(list, "8:0")); err != nil {
		t.Fatal(err)
	}
	for device, want := range map[uint64]bool{unix.Mkdev(8, 0): false, unix.Mkdev(0, 41): false, unix.Mkdev(8, 16): true} {
		if got := unlisted(list, device); got != want {
			t.Errorf("%d:%d is gone: %v", unix.Major(device), unix.Minor(device), got)
		}
	}
}
