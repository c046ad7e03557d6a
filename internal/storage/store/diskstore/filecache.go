package diskstore

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"

	"lifeboat/internal/storage/cryptfile"
	"lifeboat/internal/storage/durable"
	"lifeboat/internal/storage/store"
)

// drafts is the folder, inside a file cache, of files that are still being written.
const drafts = ".drafts"

// encryptedMark is an empty folder, inside a file cache, which says that its files are encrypted.
const encryptedMark = ".encrypted"

// A FileCache is a store.FileCache with an encrypted file for each name. It syncs only those with store.KeptPrefix.
// Names are not encrypted.
type FileCache struct {
	dir  string
	key  cryptfile.Key
	full atomic.Bool
	open handles
	// Throttle is as in Options. It must be set before the first Put.
	Throttle func(bytes int)
}

// OpenFileCache makes the folder if need be. The caller must own it, as by holding the store beside it.
func OpenFileCache(dir string, key cryptfile.Key) (*FileCache, error) {
	if err := clearUnencrypted(dir); err != nil {
		return nil, err
	}
	if err := os.RemoveAll(filepath.Join(dir, drafts)); err != nil {
		return nil, err
	}
	return &FileCache{dir: dir, key: key}, os.MkdirAll(filepath.Join(dir, drafts), 0o700)
}

// clearUnencrypted deletes a file cache of 0.6.0 or before. The mark is made only once that is durable, so no power cut
// leaves a readable file in a marked folder.
func clearUnencrypted(dir string) error {
	mark := filepath.Join(dir, encryptedMark)
	if _, err := os.Stat(mark); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	files, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return os.MkdirAll(mark, 0o700)
	}
	for _, file := range files {
		err = errors.Join(err, os.RemoveAll(filepath.Join(dir, file.Name())))
	}
	if err := errors.Join(err, durable.SyncDir(dir)); err != nil {
		return err
	}
	return os.Mkdir(mark, 0o700)
}

// ReadFileCache is for reading a file cache that may have an owner, or be on a read-only disk. It touches nothing.
// An unencrypted cache of an earlier release reads as empty.
func ReadFileCache(dir string, key cryptfile.Key) *FileCache {
	mark := filepath.Join(dir, encryptedMark)
	if _, err := os.Stat(mark); err != nil {
		dir = mark // a folder that does not exist
	}
	return &FileCache{dir: dir, key: key}
}

// Put implements store.FileCache.
func (s *FileCache) Put(name string, write func(io.Writer) error) error {
	path := filepath.Join(s.dir, name)
	if s.full.Load() {
		return &fs.PathError{Op: "write", Path: path, Err: syscall.ENOSPC}
	}
	draft, err := os.CreateTemp(filepath.Join(s.dir, drafts), "")
	if err != nil {
		return err
	}
	encrypted := cryptfile.NewWriter(throttled{draft, s.Throttle}, s.key, name)
	err = errors.Join(write(encrypted), encrypted.Close())
	if err == nil && strings.HasPrefix(name, store.KeptPrefix) {
		err = draft.Sync()
	}
	if err = errors.Join(err, draft.Close()); err == nil {
		s.open.drop(name)
		err = os.Rename(draft.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(draft.Name()))
	}
	return nil
}

// Read implements store.FileCache.
func (s *FileCache) Read(name string, off, n int) ([]byte, error) {
	if open, ok := s.open.find(name); ok {
		if data, err := open.read(off, n); !errors.Is(err, fs.ErrClosed) {
			return data, err
		}
	}
	file, err := openToRead(filepath.Join(s.dir, name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, store.ErrMissing
	} else if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	open := handle{file: file, content: cryptfile.NewReader(file, info.Size(), s.key, name)}
	defer s.open.keep(name, open)
	return open.read(off, n)
}

func (h handle) read(off, n int) ([]byte, error) {
	// The range may come from a damaged file, so it is checked before anything is allocated.
	if off < 0 || n < 0 || int64(n) > h.content.Size()-int64(off) {
		return nil, io.ErrUnexpectedEOF
	}
	data := make([]byte, n)
	if _, err := h.content.ReadAt(data, int64(off)); err != nil {
		return nil, err
	}
	return data, nil
}

// Delete implements store.FileCache.
func (s *FileCache) Delete(name string) {
	s.open.drop(name)
	_ = os.Remove(filepath.Join(s.dir, name)) // a file that stays is listed again
}

// List implements store.FileCache.
func (s *FileCache) List() map[string]int {
	list := map[string]int{}
	files, _ := os.ReadDir(s.dir) // what cannot be listed is recomputed
	for _, file := range files {
		if info, err := file.Info(); err == nil && info.Mode().IsRegular() {
			list[file.Name()] = int(cryptfile.ContentLength(info.Size()))
		}
	}
	return list
}

// SetFull makes Put fail as on a full disk, or work again.
func (s *FileCache) SetFull(full bool) { s.full.Store(full) }
