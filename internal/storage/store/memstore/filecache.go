package memstore

import (
	"bytes"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"lifeboat/internal/storage/store"
)

// A FileCache is a store.FileCache in memory.
type FileCache struct {
	mu    sync.Mutex
	files map[string][]byte
	full  bool
}

// NewFileCache returns an empty file cache.
func NewFileCache() *FileCache { return &FileCache{files: map[string][]byte{}} }

// Put implements store.FileCache.
func (s *FileCache) Put(name string, write func(io.Writer) error) error {
	var file bytes.Buffer
	if err := write(&file); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.full {
		return ErrFull
	}
	s.files[name] = file.Bytes()
	return nil
}

// Read implements store.FileCache.
func (s *FileCache) Read(name string, off, n int) ([]byte, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	data, ok := s.files[name]
	if !ok {
		return nil, store.ErrMissing
	}
	if off < 0 || n < 0 || n > len(data)-off {
		return nil, io.ErrUnexpectedEOF
	}
	return slices.Clone(data[off : off+n]), nil
}

// Delete implements store.FileCache.
func (s *FileCache) Delete(name string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.files, name)
}

// List implements store.FileCache.
func (s *FileCache) List() map[string]int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return lengths(s.files)
}

// Crash cuts the power. Any file may vanish, lose its end, or end in zeros.
func (s *FileCache) Crash(r *rand.Rand) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, name := range draw(r, s.files, int(share(r)*float64(len(s.files)))) {
		data := s.files[name]
		kept := slices.Clone(data[:r.IntN(len(data)+1)])
		switch r.IntN(3) {
		case 0:
			delete(s.files, name)
		case 1:
			s.files[name] = kept
		default:
			s.files[name] = append(kept, make([]byte, len(data)-len(kept))...)
		}
	}
}

// Corrupt flips one bit in each of up to n files, and returns their names.
func (s *FileCache) Corrupt(r *rand.Rand, n int) []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	names := draw(r, s.files, n)
	for _, name := range names {
		if data := slices.Clone(s.files[name]); len(data) > 0 {
			data[r.IntN(len(data))] ^= 1 << r.IntN(8)
			s.files[name] = data
		}
	}
	return names
}

// SetFull fills or frees the disk. While it is full, Put fails.
func (s *FileCache) SetFull(full bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.full = full
}

// Clone returns an independent copy.
func (s *FileCache) Clone() *FileCache {
	s.mu.Lock()
	defer s.mu.Unlock()
	return &FileCache{files: maps.Clone(s.files)}
}
