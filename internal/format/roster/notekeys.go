package roster

import (
	"slices"

	"lifeboat/internal/model/trust"
)

// A NoteKey opens restricted notes. With no Salt it is a key of the site's, from which each note's own is derived.
// With one it is the key of that one note, which was imported from another site.
type NoteKey struct {
	_    struct{} `cbor:",toarray"`
	Salt []byte
	Key  trust.SharedKey
}

// NoteKeys is every such key, the oldest first. The list is never changed, so it may be kept.
func (r *Roster) NoteKeys() []NoteKey { return slices.Clip(r.noteKeys) }
