package server

import (
	"slices"
	"time"

	"lifeboat/internal/model/event"
)

// silentBetween is when a line was last heard before this run, and until when servers are known to have listened for it.
// It goes by the checkpoints and by this server's own disk. Both are zero if neither says.
func (s *Server) silentBetween(line event.PhoneID) (heard, until time.Time) {
	signedHeard, signedUntil := s.checkpoints.SilentBetween(line)
	storedHeard, storedUntil := s.contacts.SilentBetween(line)
	return later(signedHeard, storedHeard), later(signedUntil, storedUntil)
}

// contactBefore is when a line was last heard before this run, or zero.
func (s *Server) contactBefore(line event.PhoneID) time.Time {
	heard, _ := s.silentBetween(line)
	return heard
}

func later(times ...time.Time) time.Time { return slices.MaxFunc(times, time.Time.Compare) }
