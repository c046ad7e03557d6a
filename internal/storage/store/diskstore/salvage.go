package diskstore

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"time"

	"lifeboat/internal/storage/durable"
	"lifeboat/internal/storage/store"
)

const (
	// sector is the least that a disk fails to read.
	sector = 512
	// An owner waits about five seconds in all, in case the fault passes.
	openTries = 20
	openPause = 250 * time.Millisecond
)

// awaitDisk pauses after a read error at the start, and reports whether to read again. Only an owner does.
func (s *Store) awaitDisk() bool {
	if s.lock == nil || s.tries == openTries {
		return false
	}
	s.tries++
	time.Sleep(openPause)
	return true
}

// load reads as much of a segment as the disk will give, and reports the rest. An owner first waits for the fault to pass,
// and then leaves the file as it is for good, since one day it may be read whole.
func (s *Store) load(seg *segment, buf []byte) (data []byte, err error) {
	data, err = s.contents(seg.label, buf)
	for err != nil && s.awaitDisk() {
		data, err = s.contents(seg.label, buf)
	}
	if err == nil {
		return data, nil
	}
	if s.lock != nil && (s.whole || errors.Is(err, fs.ErrPermission) || !s.folder.inPlace()) {
		return nil, fmt.Errorf("the folder cannot be read, and has been left as it was: %w", err)
	}
	if data, err = s.salvage(seg.label, buf); err != nil {
		s.report(seg, store.UnreadPart+": "+err.Error())
		seg.unread = s.lock != nil
	}
	return data, nil
}

// salvage reads what it can of a segment, and gives the first failure.
func (s *Store) salvage(l label, buf []byte) (data []byte, err error) {
	if data, err = s.contents(l, buf); err == nil {
		return data, nil
	}
	err = s.open(l, func(file *os.File) error {
		info, err := file.Stat()
		if err == nil {
			data, err = readAround(file, data, int(info.Size()))
		}
		return err
	})
	return data, err
}

// replayUnread applies the whole records of such a file. One that is not whole may be sound on the disk, so its key is
// only put out of sight, and not deleted.
func (s *Store) replayUnread(seg *segment, data []byte, start int64) {
	for p := range piecesFrom(data, seg.salt, start) {
		if p.whole {
			s.index.apply(seg, p.off, p.record)
		} else if p.kind != 0 {
			s.index.forget(p.key)
		}
	}
}

// readAround reads the rest of a file a sector at a time. Sectors that fail are left as zeros, which replay skips as
// noise, and the first failure is returned.
func readAround(file io.ReaderAt, start []byte, size int) (data []byte, first error) {
	data = make([]byte, max(size, len(start)))
	for off := copy(data, start) / sector * sector; off < size; off += sector {
		_, err := file.ReadAt(data[off:min(off+sector, size)], int64(off))
		if err != nil && first == nil && !errors.Is(err, io.EOF) {
			first = err
		}
	}
	return data, first
}

// inPlace reports whether the folder is there, as it is not while its disk is unplugged or unmounted.
func (f *folder) inPlace() bool {
	_, err := os.Stat(f.path(durable.LockName))
	return err == nil
}
