package diskstore

import "context"

// Purge implements store.Purger. The queued changes go out with the next put, and the purge begins after them.
func (s *Store) Purge() {
	s.mu.Lock()
	s.purgeAt = max(1, s.queue.written+uint64(len(s.queue.records)))
	s.mu.Unlock()
	s.tidySoon()
}

// beginPurge marks each segment that has a dead record, if a purge is due. The caller holds the writing lock.
func (s *Store) beginPurge() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.purgeAt == 0 || s.queue.written < s.purgeAt {
		return
	}
	s.purgeAt = 0
	s.index.markForPurge()
}

// PurgeNow is Purge that waits: it returns once no file holds a record that had been deleted or replaced by the call.
// A Sync waits for no more than one step of it.
func (s *Store) PurgeNow(ctx context.Context) error {
	if err := s.markDead(); err != nil {
		return err
	}
	for ctx.Err() == nil {
		if done, err := s.purgeStep(); done || err != nil {
			return err
		}
	}
	return ctx.Err()
}

// markDead writes the queued changes, and then marks each segment that has a dead record.
func (s *Store) markDead() error {
	s.writing.Lock()
	defer s.writing.Unlock()
	if err := s.flush(s.queued()); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.index.markForPurge()
	return nil
}

func (x *index) markForPurge() {
	for _, seg := range x.segments {
		seg.purging = seg.hasDead
	}
}

func (s *Store) purgeStep() (done bool, err error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	progress, err := s.compact(false)
	return !progress, err
}
