package server

import (
	"errors"
	"fmt"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
)

// Closing a mission retires every phone at once. No other phone will take over their copies, so an archive stands in:
// the roster names the positions that it was found to have, and a phone erases itself only if it has nothing else.
// The server erases nothing.

// ErrIncomplete refuses to close a mission whose history is known or feared to lack records.
var ErrIncomplete = errors.New("records are missing, or still coming in; wait for them or write them off, and make the archive again")

// Unarchived is how many of the entries that this server holds are outside an archive.
func (s *Server) Unarchived(archived event.Spans) int {
	return s.ledger.Held(s.ledger.Known().Minus(archived)).Len()
}

// CloseMission has the phones erase themselves. The caller must have read back an archive that has those positions' bodies.
// It can be called again with a later archive, for a phone that has brought more.
func (s *Server) CloseMission(archived event.Spans) error {
	if s.standing().Incomplete() {
		return ErrIncomplete
	}
	if n := s.Unarchived(archived); n > 0 {
		return fmt.Errorf("records have come in since that archive was made (%d); make it again", n)
	}
	return s.announce(roster.Change{Close: &roster.Closing{Archived: archived}})
}
