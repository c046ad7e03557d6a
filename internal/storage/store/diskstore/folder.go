package diskstore

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"lifeboat/internal/storage/durable"
)

// A folder makes every change to a store's files. It keeps none of them open.
type folder struct {
	dir      string
	delay    time.Duration
	throttle throttle
	noSync   atomic.Bool
	full     atomic.Bool
	closed   atomic.Bool
	// stillOwned fails once dir names another folder than the one that was locked. It is nil when read-only.
	stillOwned func() error
	// intercept, in tests, stands between the store and each step that changes the disk.
	intercept func(step func() error) error
}

func (f *folder) path(name string) string { return filepath.Join(f.dir, name) }

// extend durably writes data at the end of a segment, making the file if the offset is zero.
func (f *folder) extend(name string, off int64, data []byte) error {
	if f.full.Load() {
		return &fs.PathError{Op: "write", Path: f.path(name), Err: syscall.ENOSPC}
	}
	f.throttle.wait(len(data))
	err := f.edit(name, off == 0, true, func(file *os.File) error {
		_, err := file.WriteAt(data, off)
		return err
	})
	if err == nil && off == 0 {
		return f.syncDir(f.dir)
	}
	return err
}

// cut durably sets a segment's length. An empty one is removed, so that its name too is written afresh.
func (f *folder) cut(name string, size int64) error {
	if size == 0 {
		return f.remove(name)
	}
	return f.edit(name, false, true, func(file *os.File) error { return file.Truncate(size) })
}

// overwrite replaces a file's content in place, which a crash may tear.
func (f *folder) overwrite(name string, data []byte, sync bool) error {
	f.throttle.wait(len(data))
	return f.edit(name, true, sync, func(file *os.File) error {
		if _, err := file.Write(data); err != nil || !sync {
			return err
		}
		return file.Truncate(int64(len(data)))
	})
}

// replace gives a file new content by way of a draft. A crash leaves the old content or the new.
func (f *folder) replace(name, draft string, data []byte) error {
	if f.full.Load() {
		return &fs.PathError{Op: "write", Path: f.path(draft), Err: syscall.ENOSPC}
	}
	if err := f.overwrite(draft, data, true); err != nil {
		return err
	}
	return f.step(false, func() error { return os.Rename(f.path(draft), f.path(name)) })
}

// remove durably deletes a file.
func (f *folder) remove(name string) error {
	err := f.step(false, func() error { return os.Remove(f.path(name)) })
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return f.syncDir(f.dir)
}

func (f *folder) syncDir(dir string) error {
	if f.noSync.Load() {
		return nil
	}
	return f.step(true, func() error { return durable.SyncDir(dir) })
}

func (f *folder) edit(name string, create, sync bool, change func(*os.File) error) error {
	sync = sync && !f.noSync.Load()
	flags := os.O_WRONLY
	if create {
		flags |= os.O_CREATE
	}
	return f.step(sync, func() error {
		file, err := os.OpenFile(f.path(name), flags, 0o600)
		if err != nil {
			return err
		}
		if err = change(file); err == nil && sync {
			err = file.Sync()
		}
		return errors.Join(err, file.Close())
	})
}

// step waits out the added delay before it touches the disk. A process that is killed meanwhile
// loses the write, as it would in a power cut.
func (f *folder) step(syncs bool, do func() error) error {
	if syncs {
		time.Sleep(f.delay)
	}
	if f.closed.Load() {
		return fs.ErrClosed
	}
	if f.stillOwned != nil {
		if err := f.stillOwned(); err != nil {
			return err
		}
	}
	if f.intercept != nil {
		return f.intercept(do)
	}
	return do()
}
