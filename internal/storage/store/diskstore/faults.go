package diskstore

// SetFull makes writes fail as on a full disk, or work again.
func (s *Store) SetFull(full bool) { s.folder.full.Store(full) }

// SetNoSync changes Options.NoSync. It first writes out whatever was held back.
func (s *Store) SetNoSync(noSync bool) {
	s.writing.Lock()
	defer s.writing.Unlock()
	if s.folder.noSync.Load() && s.lock != nil {
		_ = s.flush(s.queued()) // what fails stays queued, and the next Sync reports it
	}
	s.folder.noSync.Store(noSync)
}

// CutPower abandons the store and frees the folder. All that was not synced is lost.
//
// Killing a process does the same to its stores, since nothing is written before Sync is called,
// and Options.SyncDelay passes before the write.
func (s *Store) CutPower() error {
	if s.folder.noSync.Load() {
		s.SetNoSync(false)
	}
	s.folder.closed.Store(true)
	return s.Close()
}
