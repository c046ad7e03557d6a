package folder

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"lifeboat/internal/storage/cryptfile"
	"lifeboat/internal/storage/durable"
	"lifeboat/internal/storage/store/diskstore"
)

const (
	scratchDir     = "scratch"
	rehearsalsFile = "rehearsals"
)

// A Scratch is the blank disk of a rehearsal. Nothing on it is synced, so that live writes do not wait behind it.
// Its key is only ever in memory, so what a power cut leaves of it is of no use to anyone.
type Scratch struct {
	Store     *Store
	FileCache *diskstore.FileCache
	dir       string
}

// ClearScratch destroys what a rehearsal left when its server was killed. The files are overwritten first, since releases
// up to 0.7.0 did not encrypt them.
func (s *Server) ClearScratch() error {
	dir := filepath.Join(s.Dir, scratchDir)
	_ = filepath.WalkDir(filepath.Join(dir, storeDir), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			_ = durable.Zero(path) // it is deleted even so
		}
		return nil
	})
	return os.RemoveAll(dir)
}

// OpenScratch makes the server's one scratch disk.
func (s *Server) OpenScratch() (*Scratch, error) {
	if err := s.ClearScratch(); err != nil {
		return nil, err
	}
	dir := filepath.Join(s.Dir, scratchDir)
	beneath, err := openFiles(filepath.Join(dir, storeDir), diskstore.Options{NoSync: true})
	if err != nil {
		return nil, err
	}
	var key [32]byte
	_, _ = rand.Read(key[:]) // never fails
	st, err := decrypt(beneath, key)
	if err != nil {
		return nil, errors.Join(err, beneath.Close())
	}
	fileCache, err := diskstore.OpenFileCache(filepath.Join(dir, fileCacheDir), key)
	if err != nil {
		return nil, errors.Join(err, st.Close())
	}
	return &Scratch{Store: st, FileCache: fileCache, dir: dir}, nil
}

// Close deletes it.
func (s *Scratch) Close() error { return errors.Join(s.Store.Close(), os.RemoveAll(s.dir)) }

// SaveRehearsals keeps the results of the latest, for the next start. They name phones, so they are encrypted.
func (s *Server) SaveRehearsals(results any) error {
	var file bytes.Buffer
	encrypted := cryptfile.NewWriter(&file, s.Identity.DiskKey(), rehearsalsFile)
	if err := cmp.Or(json.NewEncoder(encrypted).Encode(results), encrypted.Close()); err != nil {
		return err
	}
	path := filepath.Join(s.Dir, rehearsalsFile)
	return cmp.Or(durable.WriteFile(path, file.Bytes()), durable.HandOver(path))
}

// LoadRehearsals reads what was saved. If that cannot be read, it is as if there had been none. A file of an earlier
// release or an earlier kit is saved again, under the present key.
func (s *Server) LoadRehearsals(results any) {
	path := filepath.Join(s.Dir, rehearsalsFile)
	file, _ := os.ReadFile(path)
	opens := func(key cryptfile.Key) bool {
		text := cryptfile.NewReader(bytes.NewReader(file), int64(len(file)), key, rehearsalsFile)
		return json.NewDecoder(io.NewSectionReader(text, 0, text.Size())).Decode(results) == nil
	}
	if len(file) == 0 || opens(s.Identity.DiskKey()) {
		return
	}
	if json.Unmarshal(file, results) == nil || slices.ContainsFunc(s.Identity.EarlierDiskKeys(), opens) {
		_ = cmp.Or(durable.Zero(path), s.SaveRehearsals(results)) // the next rehearsal saves them again
	}
}
