package folder

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"lifeboat/internal/storage/durable"
)

const (
	identityFile = "identity"
	newSiteFile  = "new"
	storeDir     = "store"
	fileCacheDir = "shelf"
	summariesDir = "summaries"
	phoneDir     = "phone"
)

// IsServer reports whether dir is, or was, a server's.
func IsServer(dir string) bool { return exists(dir, identityFile) || exists(dir, storeDir) }

// IsPhone reports whether dir is a phone's. A server's folder stays one if somebody keeps a phone inside it.
func IsPhone(dir string) bool { return exists(dir, phoneDir) && !exists(dir, identityFile) }

func exists(dir, name string) bool {
	_, err := os.Stat(filepath.Join(dir, name))
	return err == nil
}

func explainLock(err error, dir, owner string) error {
	if errors.Is(err, durable.ErrLocked) {
		return inUseError{dir: dir, owner: owner}
	}
	return err
}

type inUseError struct{ dir, owner string }

func (e inUseError) Error() string {
	return fmt.Sprintf("%s is locked: it is in use by another %s that is already running; stop that one, or use another folder", e.dir, e.owner)
}

func (inUseError) Unwrap() error { return durable.ErrLocked }
