package diskstore

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"lifeboat/internal/storage/durable"
)

// Open reads and checks every record in a folder, but for those that a snapshot covers. Unless the store is read-only,
// it makes the folder if need be, and fails with durable.ErrLocked if it has an owner already.
func Open(dir string, options Options) (*Store, error) {
	s := &Store{folder: folder{dir: dir, delay: options.SyncDelay, throttle: options.Throttle}}
	s.index = index{places: map[string]place{}, newest: newest{}, revertible: options.Revertible, vital: vital{}, isVital: options.Vital}
	s.index.spillable = options.Spillable
	s.index.spilledSums = map[string]uint32{}
	s.whole = options.Whole
	s.markBlank = options.MarkBlank
	s.snapshotFrom = options.SnapshotFrom
	s.budget.Store(options.Budget)
	s.folder.noSync.Store(options.NoSync)
	start := s.own
	if options.ReadOnly {
		start = s.observe
	}
	if err := start(); err != nil {
		return nil, errors.Join(err, s.release())
	}
	if options.Remember != nil && !options.ReadOnly {
		s.remember(options.Remember)
		s.patrolLater(patrolEvery, 0)
	}
	s.tidySoon()
	s.scrubLater(scrubAfter, s.unchecked)
	return s, nil
}

func (s *Store) own() error {
	if err := durable.MkdirAll(s.folder.dir); err != nil {
		return err
	}
	lock, err := durable.Lock(s.folder.dir)
	if err != nil {
		return err
	}
	s.lock, s.folder.stillOwned = lock, lock.Check
	labels, err := listSegments(s.folder.dir)
	if err != nil {
		return err
	}
	m := s.readManifest()
	unproven, err := s.replay(labels, m)
	if err != nil {
		return err
	}
	if s.markBlank && m.absent && len(labels) == 0 {
		_ = s.folder.overwrite(manifestName, encodeManifest(&s.index), true) // a full disk must still open
	}
	return s.secure(unproven)
}

// secure makes durable all that replay has read, since the last owner may have died before a sync or after one
// that failed. A failed one can leave bytes readable that no later fsync will write, so those are written afresh.
func (s *Store) secure(unproven []byte) error {
	if s.head == nil {
		return s.folder.syncDir(filepath.Dir(s.folder.dir))
	}
	if len(unproven) > 0 {
		if err := s.folder.extend(s.head.name(), s.head.size-int64(len(unproven)), unproven); err != nil {
			return err
		}
	}
	s.torn = true
	if err := errors.Join(s.mend(), s.folder.syncDir(s.folder.dir)); err != nil {
		return err
	}
	_ = s.flush(s.queued()) // on a full disk, what replay salvaged waits for the next Sync
	return nil
}

// observe pins a set of segments that were all there at one moment, with the manifest of that moment.
func (s *Store) observe() error {
	const attempts = 1000
	for range attempts {
		before, err := listSegments(s.folder.dir)
		if err != nil {
			return err
		}
		if err := s.pin(before); err != nil {
			return err
		}
		m := s.readManifest()
		if after, _ := listSegments(s.folder.dir); slices.Equal(before, after) && len(s.pinned) == len(before) {
			_, err := s.replay(before, m)
			return err
		}
	}
	return fmt.Errorf("%s is changing too fast to be read", s.folder.dir)
}

// pin holds exactly these segments open. It keeps what it has, so that a second attempt is quick.
func (s *Store) pin(labels []label) (err error) {
	old := s.pinned
	s.pinned = map[label]*os.File{}
	defer closeAll(old)
	for _, l := range labels {
		file, ok := old[l]
		delete(old, l)
		if !ok {
			file, err = os.Open(s.folder.path(l.name()))
			if errors.Is(err, fs.ErrNotExist) {
				continue
			} else if err != nil && !errors.Is(err, syscall.EIO) { // replay reports that one, and goes on
				return err
			}
		}
		s.pinned[l] = file
	}
	return nil
}

func closeAll(files map[label]*os.File) {
	for _, file := range files {
		_ = file.Close() // only read from
	}
}

// Close makes every change durable, deletes included, and frees the folder.
func (s *Store) Close() (err error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	if s.lock != nil && !s.folder.closed.Load() {
		err = s.flush(s.queued())
		s.saveSnapshot(0)
	}
	return errors.Join(err, s.release())
}

func (s *Store) release() error {
	s.folder.closed.Store(true)
	closeAll(s.pinned)
	if s.lock == nil {
		return nil
	}
	return s.lock.Close()
}
