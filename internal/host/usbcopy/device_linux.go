package usbcopy

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"
)

// deviceGone reports whether a file's disk has been pulled. Linux keeps such a disk mounted while a file on it is open,
// and goes on answering for it from memory.
func deviceGone(file fs.FileInfo) bool {
	stat, ok := file.Sys().(*syscall.Stat_t)
	return ok && unlisted("/sys/dev/block", uint64(stat.Dev)) //nolint:unconvert // it is narrower on some machines
}

// unlisted reports whether the kernel's list of disks lacks one. A file system with no disk of its own has the major
// number 0, and a container may be shown no disks at all.
func unlisted(list string, device uint64) bool {
	if unix.Major(device) == 0 {
		return false
	}
	_, err := os.Lstat(filepath.Join(list, fmt.Sprintf("%d:%d", unix.Major(device), unix.Minor(device))))
	if !errors.Is(err, fs.ErrNotExist) {
		return false
	}
	others, _ := os.ReadDir(list)
	return len(others) > 0
}
