package report

import (
	"lifeboat/internal/format/restricted"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/unlock"
)

type noteKeys struct {
	keys []roster.NoteKey
	kit  *unlock.Dealer
}

// KeepNoteKeys gives the snapshot the keys of restricted notes, and the kit in force.
func (s *Snapshot) KeepNoteKeys(keys []roster.NoteKey, kit *unlock.Dealer) {
	s.notes = noteKeys{keys: keys, kit: kit}
}

// Keyring is what an archive needs, if that kit is to open all of its restricted notes.
func (s *Snapshot) Keyring() restricted.Keyring {
	return restricted.LockKeys(s.notes.keys, s.notes.kit)
}
