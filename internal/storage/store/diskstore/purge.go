package diskstore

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
	for _, seg := range s.index.segments {
		seg.purging = seg.hasDead
	}
}
