package folder

import (
	"crypto/rand"
	"errors"
	"io"
	"os"
	"path/filepath"
)

const reserveFile = "reserve"

// ReserveIn gives what sets so many bytes of a phone's disk aside, in place of any earlier. It needs no room to free them.
func ReserveIn(dir string) func(bytes int64) error {
	path := filepath.Join(dir, phoneDir, reserveFile)
	return func(bytes int64) error {
		if info, err := os.Stat(path); err == nil && info.Size() == bytes {
			return nil
		}
		if err := os.RemoveAll(path); err != nil || bytes == 0 {
			return err
		}
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
		if err != nil {
			return err
		}
		_, err = io.CopyN(file, rand.Reader, bytes) // which no disk compresses
		if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
			return errors.Join(err, os.Remove(path))
		}
		return nil
	}
}
