package diskstore

import (
	"os"
	"sync"
	"time"

	"lifeboat/internal/storage/cryptfile"
)

const (
	mostHandles = 128
	// keepHandleFor is short, so that a file which is replaced or removed behind the server's back is soon noticed.
	keepHandleFor = 250 * time.Millisecond
)

// handles keeps files open for a moment. A reader of many charts takes a few kilobytes at a time from the same few
// files, and opening one costs twice what that read does. The zero value is ready to use.
type handles struct {
	mu     sync.Mutex
	byName map[string]handle
}

type handle struct {
	file    *os.File
	content *cryptfile.Reader // it keeps the file's length, since a file cache's files never change
}

// find gives a handle that may be closed at any time. A read then fails, and touches no other file.
func (h *handles) find(name string) (handle, bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	open, ok := h.byName[name]
	return open, ok
}

// keep takes over a file, and closes it now or later.
func (h *handles) keep(name string, open handle) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if _, have := h.byName[name]; have || len(h.byName) >= mostHandles {
		_ = open.file.Close() // it was only read
		return
	}
	if h.byName == nil {
		h.byName = map[string]handle{}
	}
	h.byName[name] = open
	time.AfterFunc(keepHandleFor, func() { h.drop(name) })
}

func (h *handles) drop(name string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if open, have := h.byName[name]; have {
		_ = open.file.Close() // it was only read
		delete(h.byName, name)
	}
}
