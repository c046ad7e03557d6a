//go:build !windows

package durable

import (
	"errors"
	"os"
	"syscall"
)

// SyncDir makes durable the files that were created, renamed or removed in a folder.
func SyncDir(dir string) error {
	f, err := os.Open(dir)
	if err != nil {
		return err
	}
	if err = f.Sync(); errors.Is(err, syscall.EINVAL) {
		err = nil // the file system has no such call, as with a virtual machine's shared folder
	}
	return errors.Join(err, f.Close())
}
