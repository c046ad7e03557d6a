package diskstore

import (
	"crypto/rand"
	"io"
	"maps"
	"os"
	"sync"

	"lifeboat/internal/storage/cryptfile"
	"lifeboat/internal/storage/store"
)

// An Overlay is a file cache that reads from another, and never changes it. What is put goes to a temporary folder, under
// a key that is only in memory, so whatever a crash leaves there is of no use to anyone.
type Overlay struct {
	beneath store.FileCache

	mu      sync.Mutex
	own     *FileCache      // nil until the first Put
	changed map[string]bool // the names that have been put or deleted
}

// NewOverlay returns one that the caller must close.
func NewOverlay(beneath store.FileCache) *Overlay {
	return &Overlay{beneath: beneath, changed: map[string]bool{}}
}

// Put implements store.FileCache.
func (o *Overlay) Put(name string, write func(io.Writer) error) error {
	own, err := o.makeOwn()
	if err == nil {
		err = own.Put(name, write)
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.changed[name] = o.changed[name] || err == nil
	return err
}

func (o *Overlay) makeOwn() (*FileCache, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.own != nil {
		return o.own, nil
	}
	dir, err := os.MkdirTemp("", "lifeboat-pages-")
	if err != nil {
		return nil, err
	}
	var key cryptfile.Key
	_, _ = rand.Read(key[:]) // never fails
	o.own, err = OpenFileCache(dir, key)
	return o.own, err
}

// Read implements store.FileCache.
func (o *Overlay) Read(name string, off, n int) ([]byte, error) {
	o.mu.Lock()
	own, changed := o.own, o.changed[name]
	o.mu.Unlock()
	switch {
	case !changed:
		return o.beneath.Read(name, off, n)
	case own == nil:
		return nil, store.ErrMissing
	}
	return own.Read(name, off, n)
}

// Delete implements store.FileCache.
func (o *Overlay) Delete(name string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.changed[name] = true
	if o.own != nil {
		o.own.Delete(name)
	}
}

// List implements store.FileCache.
func (o *Overlay) List() map[string]int {
	list := o.beneath.List()
	o.mu.Lock()
	defer o.mu.Unlock()
	maps.DeleteFunc(list, func(name string, _ int) bool { return o.changed[name] })
	if o.own != nil {
		maps.Copy(list, o.own.List())
	}
	return list
}

// Close deletes all that was put.
func (o *Overlay) Close() error {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.own == nil {
		return nil
	}
	for name := range o.changed {
		o.own.Delete(name) // which closes it first
	}
	return os.RemoveAll(o.own.dir)
}
