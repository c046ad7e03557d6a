//go:build !windows

package durable

import (
	"errors"
	"os"
)

// SyncDir makes durable the files that were created, renamed or removed in a folder.
func SyncDir(dir string) error {
	f, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}
