package diskstore

import (
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"lifeboat/internal/storage/durable"
)

const (
	// sector is the least that a disk fails to read.
	sector = 512
	// An owner waits about five seconds for a segment, in case the fault passes.
	openTries = 20
	openPause = 250 * time.Millisecond
)

// load reads a segment for replay. An owner must have every byte: without some records it would uncover older values,
// and write over or compact away what is intact. A reader changes nothing, so it takes what it can get.
func (s *Store) load(l label, buf []byte) (data []byte, err error) {
	if s.lock == nil {
		return s.salvage(l, buf), nil
	}
	for range openTries {
		data, err = s.contents(l, buf)
		if err == nil {
			return data, nil
		}
		time.Sleep(openPause)
	}
	return nil, fmt.Errorf("the folder cannot be read, and has been left as it was: %w", err)
}

// salvage reads as much of a segment as the disk will give, and reports the rest.
func (s *Store) salvage(l label, buf []byte) []byte {
	data, err := s.contents(l, buf)
	if err == nil {
		return data
	}
	err = s.open(l, func(file *os.File) error {
		info, err := file.Stat()
		if err == nil {
			data, err = readAround(file, data, int(info.Size()))
		}
		return err
	})
	if err != nil {
		s.report(&segment{label: l}, "some of it cannot be read: "+err.Error())
	}
	return data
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
