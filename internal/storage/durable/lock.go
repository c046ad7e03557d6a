package durable

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"
)

// ErrLocked means that a folder has an owner already.
var ErrLocked = errors.New("in use by another lifeboat process")

// LockName is the file that Lock leaves in a folder.
const LockName = "lock"

// A FolderLock is one process's hold on a folder.
type FolderLock struct {
	dir    string
	file   *flock.Flock
	folder *os.File // nil where a folder itself cannot be locked
}

// Lock takes a folder until the result is closed or the process ends. It does not wait.
// It locks the folder itself, since a file can be deleted while it is locked. It locks a file in it too, since not every
// system can lock a folder, and earlier releases look only at that file.
func Lock(dir string) (*FolderLock, error) {
	l := &FolderLock{dir: dir, file: flock.New(filepath.Join(dir, LockName))}
	err := l.take()
	if errors.Is(err, ErrLocked) {
		err = fmt.Errorf("the folder %s is %w", dir, err)
	}
	if err != nil {
		return nil, errors.Join(err, l.Close())
	}
	return l, nil
}

func (l *FolderLock) take() (err error) {
	if l.folder, err = lockFolder(l.dir); err != nil {
		return err
	}
	free, err := l.file.TryLock()
	if err == nil && !free {
		return ErrLocked
	}
	return err
}

// Check fails if another folder has been put in the place of the one that was locked. That one may have an owner of its own.
func (l *FolderLock) Check() error {
	locked, errLocked := l.folder.Stat()
	named, errNamed := os.Stat(l.dir)
	if errLocked == nil && errNamed == nil && !os.SameFile(locked, named) {
		return fmt.Errorf("the folder %s has been replaced while it was in use; start again to use the new one", l.dir)
	}
	return nil
}

// Close frees the folder. It may be called more than once.
func (l *FolderLock) Close() error {
	err := l.file.Close()
	unlockFolder(l.folder)
	return err
}
