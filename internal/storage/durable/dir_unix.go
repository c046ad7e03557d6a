//go:build unix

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

// lockFolder holds a folder until the result is closed. That is nil on a file system that cannot lock one, such as NFS.
func lockFolder(dir string) (*os.File, error) {
	f, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	switch err := syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); {
	case err == nil:
		return f, nil
	case errors.Is(err, syscall.EWOULDBLOCK):
		return nil, errors.Join(ErrLocked, f.Close())
	}
	return nil, f.Close()
}

// unlockFolder frees a folder at once. Closing alone would not, while a child that is being started has a copy of the file.
// Nothing was written, so each step fails only if there is no file or it is closed already.
func unlockFolder(f *os.File) {
	_ = syscall.Flock(int(f.Fd()), syscall.LOCK_UN)
	_ = f.Close()
}
