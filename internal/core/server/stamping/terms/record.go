package terms

import (
	"errors"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/pack"
)

// The open term's log stays within one piece, so that a phone which is welcomed to the term has all of it.
const (
	longLog = roster.MaxPiece / 2
	// maxRecord leaves a term room for its opening, and for the small records that follow from a large one.
	maxRecord = roster.MaxPiece * 7 / 8
)

// ErrTooLarge refuses a record that no phone or replacement could be sent.
var ErrTooLarge = errors.New("that is too much for one record of the roster")

// Record adds a change to the roster. It first gives makeRoom the size of the record, and that may open another term.
func (t *Terms) Record(change roster.Change, makeRoom func(bytes int)) error {
	if t.open == 0 {
		return ErrNotStamping
	}
	size := len(pack.Encode(change))
	if size > maxRecord {
		return ErrTooLarge
	}
	makeRoom(size)
	return t.roster.Append(t.open, t.cfg.Identity.Secret, change)
}

// HasRoom reports whether the open term's log could take so many more bytes.
func (t *Terms) HasRoom(bytes int) bool {
	const wrapping = 1 << 10
	return t.roster.LogSize(t.open)+bytes+wrapping <= roster.MaxPiece
}

// LogIsLong reports whether the server should go on in a new term once it has done what it is doing. So only a large act
// ever finds that there is no room.
func (t *Terms) LogIsLong() bool { return t.open != 0 && t.roster.LogSize(t.open) > longLog }
