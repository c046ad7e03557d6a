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
		return holdRoom(path, bytes)
	}
}

// holdRoom makes a file of so many bytes, or leaves none.
func holdRoom(path string, bytes int64) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = io.CopyN(file, rand.Reader, bytes) // which no disk compresses
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}

// A ServerReserve is a file that holds room on a server's disk. Once it is spent it is left empty, so that a restart knows.
type ServerReserve struct{ path string }

// ReserveOfServer names the reserve in a server's folder, which may have none yet.
func ReserveOfServer(dir string) ServerReserve { return ServerReserve{filepath.Join(dir, reserveFile)} }

// Bytes is how many it holds.
func (r ServerReserve) Bytes() int64 {
	if info, err := os.Stat(r.path); err == nil {
		return info.Size()
	}
	return 0
}

// Spent reports whether it has been spent, and not filled since.
func (r ServerReserve) Spent() bool {
	info, err := os.Stat(r.path)
	return err == nil && info.Size() == 0
}

// Spend needs no room.
func (r ServerReserve) Spend() error { return os.Truncate(r.path, 0) }

// Fill has it hold so many bytes. If that fails, it is as it was.
func (r ServerReserve) Fill(bytes int64) error {
	next := r.path + ".new"
	if err := holdRoom(next, bytes); err != nil {
		return err
	}
	return os.Rename(next, r.path)
}
