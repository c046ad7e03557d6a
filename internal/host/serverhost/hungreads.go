package serverhost

import (
	"fmt"
	"time"

	"lifeboat/internal/storage/store"
)

// The loop needs a few reads in the middle of a decision. One that hangs, as on a bad sector, is given up and reported
// as a failed read, which the server knows how to go on from.

// readPatience is how long a read may hold the loop. It is under stuckAfter, so one such read is no fault of the server,
// while a disk on which every read hangs still is.
const readPatience = 3 * time.Second

var errReadHung = fmt.Errorf("%w: the disk did not answer in %v", store.ErrUnreadable, readPatience)

// read waits for a read for as long as the loop goes on turning, so a job may take its time on a slow disk.
func (w *turnWatch) read(do func() ([]byte, error)) ([]byte, error) {
	var value []byte
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		value, err = do()
	}()
	// The wait is counted in steps, so that a machine that was frozen has waited for only one.
	for waited := giveUpEvery; ; waited += giveUpEvery {
		select {
		case <-done:
			return value, err
		case <-time.After(giveUpEvery):
		}
		if waited >= readPatience && w.over(readPatience) != nil {
			return nil, errReadHung
		}
	}
}

// A loopStore and a loopCache are the disk as a server whose loop is watched reads it.
type (
	loopStore struct {
		store.Store
		turns *turnWatch
	}
	loopCache struct {
		store.FileCache
		turns *turnWatch
	}
)

func (s loopStore) Get(key string) ([]byte, error) {
	return s.turns.read(func() ([]byte, error) { return s.Store.Get(key) })
}

func (c loopCache) Read(name string, off, n int) ([]byte, error) {
	return c.turns.read(func() ([]byte, error) { return c.FileCache.Read(name, off, n) })
}
