package folder

import (
	"cmp"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"

	"lifeboat/internal/storage/durable"
	"lifeboat/internal/storage/store/diskstore"
)

const (
	scratchDir     = "scratch"
	rehearsalsFile = "rehearsals"
)

// A Scratch is the blank disk of a rehearsal. Nothing on it is synced, so that live writes do not wait behind it.
type Scratch struct {
	Store     *diskstore.Store
	FileCache *diskstore.FileCache
	dir       string
}

// ClearScratch deletes what a rehearsal left when its server was killed.
func (s *Server) ClearScratch() error { return os.RemoveAll(filepath.Join(s.Dir, scratchDir)) }

// OpenScratch makes the server's one scratch disk.
func (s *Server) OpenScratch() (*Scratch, error) {
	if err := s.ClearScratch(); err != nil {
		return nil, err
	}
	dir := filepath.Join(s.Dir, scratchDir)
	st, err := diskstore.Open(filepath.Join(dir, storeDir), diskstore.Options{NoSync: true})
	if err != nil {
		return nil, err
	}
	fileCache, err := diskstore.OpenFileCache(filepath.Join(dir, fileCacheDir), s.Identity.DiskKey())
	if err != nil {
		return nil, errors.Join(err, st.Close())
	}
	return &Scratch{Store: st, FileCache: fileCache, dir: dir}, nil
}

// Close deletes it.
func (s *Scratch) Close() error { return errors.Join(s.Store.Close(), os.RemoveAll(s.dir)) }

// SaveRehearsals keeps the results of the latest, for the next start.
func (s *Server) SaveRehearsals(results any) error {
	text, err := json.Marshal(results)
	if err != nil {
		return err
	}
	path := filepath.Join(s.Dir, rehearsalsFile)
	return cmp.Or(durable.WriteFile(path, text), durable.HandOver(path))
}

// LoadRehearsals reads what was saved. If that cannot be read, it is as if there had been none.
func (s *Server) LoadRehearsals(results any) {
	text, _ := os.ReadFile(filepath.Join(s.Dir, rehearsalsFile))
	_ = json.Unmarshal(text, results)
}
