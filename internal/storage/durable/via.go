package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/natefinch/atomic"
)

// WriteVia replaces a file as WriteFile does, by way of a scratch file on the same disk that only the caller uses.
// It is for a folder that people open: a crash leaves nothing half written there, and no file without its mode.
func WriteVia(path, scratch string, data []byte, mode fs.FileMode) error {
	if err := os.Remove(scratch); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := CreateFile(scratch, data); err != nil {
		return err
	}
	_ = os.Chmod(scratch, mode) // a FAT stick has no modes
	if err := atomic.ReplaceFile(scratch, path); err != nil {
		return errors.Join(err, os.Remove(scratch))
	}
	return SyncDir(filepath.Dir(path))
}
