package durable

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"github.com/gofrs/flock"
)

// ErrLocked means that a folder has an owner already.
var ErrLocked = errors.New("in use by another lifeboat process")

// LockName is the file that Lock leaves in a folder.
const LockName = "lock"

// Lock takes a folder until the result is closed or the process ends. It does not wait.
func Lock(dir string) (io.Closer, error) {
	lock := flock.New(filepath.Join(dir, LockName))
	taken, err := lock.TryLock()
	if err != nil {
		return nil, err
	}
	if !taken {
		return nil, fmt.Errorf("the folder %s is %w", dir, ErrLocked)
	}
	return lock, nil
}
