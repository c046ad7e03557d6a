package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/natefinch/atomic"
)

// Zero durably writes zeros over a small file, where it lies, so that removing the file does not leave its bytes in the
// disk's free space. A flash card or a copy-on-write file system may still keep them for a while. A missing file is no error.
func Zero(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	info, err := file.Stat()
	if err == nil {
		_, err = file.Write(make([]byte, info.Size()))
	}
	return errors.Join(err, file.Sync(), file.Close())
}

// Rename durably gives a file another name in the same folder, in place of any file that has it.
func Rename(from, to string) error {
	if err := atomic.ReplaceFile(from, to); err != nil {
		return err
	}
	return SyncDir(filepath.Dir(to))
}
