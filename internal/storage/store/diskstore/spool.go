package diskstore

import (
	"bytes"
	"io"
	"slices"
	"sync"

	"lifeboat/internal/storage/store"
)

// A Spool is a file cache whose files wait in memory, and go to a slower one one at a time. On a slow card a rebuild can
// then decode pages as fast as they come, and the store's syncs share the card with one writer at most.
// A crash loses the waiting files, as it may any file of a file cache.
type Spool struct {
	disk  store.FileCache
	limit int

	mu      sync.Mutex
	changed sync.Cond
	waiting []*spooled // the oldest first
	bytes   int
	writing bool  // a goroutine is at work
	failed  error // of the last write; the files go on waiting, and the next Put tries again
}

// A spooled file stays in the pieces that it was written in, so that its bytes are copied only once.
type spooled struct {
	name   string
	pieces [][]byte
	size   int
}

func (f *spooled) Write(data []byte) (int, error) {
	f.pieces = append(f.pieces, bytes.Clone(data))
	f.size += len(data)
	return len(data), nil
}

func (f *spooled) writeTo(w io.Writer) error {
	for _, piece := range f.pieces {
		if _, err := w.Write(piece); err != nil {
			return err
		}
	}
	return nil
}

// read copies a range that lies within the file.
func (f *spooled) read(off, n int) []byte {
	data := make([]byte, 0, n)
	for _, piece := range f.pieces {
		skipped := min(off, len(piece))
		off -= skipped
		piece = piece[skipped:]
		data = append(data, piece[:min(len(piece), n-len(data))]...)
	}
	return data
}

// NewSpool makes a spool whose Put waits while so many bytes do.
func NewSpool(disk store.FileCache, limit int) *Spool {
	s := &Spool{disk: disk, limit: limit}
	s.changed.L = &s.mu
	return s
}

// Put implements store.FileCache. It fails while the disk does.
func (s *Spool) Put(name string, write func(io.Writer) error) error {
	file := &spooled{name: name}
	if err := write(file); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failed != nil {
		s.flush()
	}
	for s.bytes >= s.limit && s.writing {
		s.changed.Wait()
	}
	if s.failed != nil {
		return s.failed
	}
	s.forget(name)
	s.waiting = append(s.waiting, file)
	s.bytes += file.size
	s.start()
	return nil
}

// Flush returns once every waiting file is written, or one has failed.
func (s *Spool) Flush() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.flush()
}

func (s *Spool) flush() {
	s.start()
	for s.writing {
		s.changed.Wait()
	}
}

func (s *Spool) start() {
	if !s.writing {
		s.writing = true
		s.failed = nil
		go s.run()
	}
}

func (s *Spool) run() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.waiting) > 0 && s.failed == nil {
		s.failed = s.write(s.waiting[0])
		s.changed.Broadcast()
	}
	s.writing = false
	s.changed.Broadcast()
}

// write lets go of the lock while it waits for the disk.
func (s *Spool) write(file *spooled) error {
	s.mu.Unlock()
	err := s.disk.Put(file.name, file.writeTo)
	s.mu.Lock()
	if err != nil {
		return err
	}
	switch s.find(file.name) {
	case file:
		s.forget(file.name)
	case nil: // it was deleted meanwhile
		s.disk.Delete(file.name)
	}
	return nil
}

func (s *Spool) find(name string) *spooled {
	if i := slices.IndexFunc(s.waiting, func(file *spooled) bool { return file.name == name }); i >= 0 {
		return s.waiting[i]
	}
	return nil
}

func (s *Spool) forget(name string) {
	if file := s.find(name); file != nil {
		s.bytes -= file.size
		s.waiting = slices.DeleteFunc(s.waiting, func(other *spooled) bool { return other == file })
	}
}

// Read implements store.FileCache.
func (s *Spool) Read(name string, off, n int) ([]byte, error) {
	s.mu.Lock()
	file := s.find(name)
	s.mu.Unlock()
	switch {
	case file == nil:
		return s.disk.Read(name, off, n)
	case off < 0 || n < 0 || n > file.size-off:
		return nil, io.ErrUnexpectedEOF
	}
	return file.read(off, n), nil
}

// Delete implements store.FileCache.
func (s *Spool) Delete(name string) {
	s.mu.Lock()
	s.forget(name)
	s.mu.Unlock()
	s.disk.Delete(name)
}

// List implements store.FileCache.
func (s *Spool) List() map[string]int {
	s.mu.Lock()
	defer s.mu.Unlock()
	list := s.disk.List()
	for _, file := range s.waiting {
		list[file.name] = file.size
	}
	return list
}
