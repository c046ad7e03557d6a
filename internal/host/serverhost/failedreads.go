package serverhost

import (
	"fmt"
	"sync"
	"time"
)

// A bad sector fails the same records again and again, and the server gets those elsewhere. A disk that is failing fails
// new ones all the time: so many of them within some time.
const (
	failuresOfADisk = 3
	failuresWithin  = 30 * time.Second
)

// readFailures tells the two apart. It may be used on any goroutine.
type readFailures struct {
	mu     sync.Mutex
	keys   map[string]bool
	firsts []time.Time // when each of the last few keys first failed
	last   error
}

func (f *readFailures) note(key string, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.keys[key] {
		return
	}
	if f.keys == nil {
		f.keys = map[string]bool{}
	}
	f.keys[key], f.last = true, err
	f.firsts = append(f.firsts[max(len(f.firsts)+1-failuresOfADisk, 0):], time.Now())
}

func (f *readFailures) fault() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.firsts) < failuresOfADisk || time.Since(f.firsts[0]) > failuresWithin {
		return nil
	}
	return fmt.Errorf("the disk fails one read after another: %w", f.last)
}
