package usbcopy

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAFileIsJudgedByThisKernelsList(t *testing.T) {
	if disks, _ := os.ReadDir("/sys/dev/block"); len(disks) == 0 {
		t.Skip("this machine is shown no disks")
	}
	file, err := os.Stat(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	file.Sys().(*syscall.Stat_t).Dev = 0xfff00 // 4095:0, which no driver has
	if !deviceGone(file) {
		t.Error("a disk that the kernel does not list is still there")
	}
}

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
