package server

import (
	"time"

	"lifeboat/internal/core/recovery"
	"lifeboat/internal/format/wire"
)

// In a rebuild the channel is full, and Wi-Fi charges for each turn however little it carries. This file spares the
// turns that can wait: idle phones' pings, and the word that a write is safe.

const (
	// Phones ping less often while at least this many entries are still to come. If the server dies then, the next one
	// has that much to fetch before it needs the idle phones, and any phone that writes or sends notices at once.
	hushWhileMissing = 200_000
)

// hushing is what the phones have been told to put off.
type hushing struct {
	hushed   bool
	hushedAt time.Duration // when that was last worked out
	troubles wire.Troubles // as the host last said
}

// reviewHush starts the hush, which phones learn of as they speak, and ends it, which they are told at once.
func (s *Server) reviewHush() {
	if s.now.Mono-s.hushedAt < recovery.SurveyEvery {
		return
	}
	s.hushedAt = s.now.Mono
	s.hushed = false
	if s.planner.Busy() {
		missing, _ := s.history.Missing()
		s.hushed = missing >= hushWhileMissing
	}
	if s.hushed {
		return
	}
	for _, h := range s.clients.All {
		if c := h.Session; c != nil && state(c).hushed {
			s.pong(c)
		}
	}
}

// hush reports whether a session is to ping less often, and notes that it has been told so.
func (s *Server) hush(c *session) bool {
	state(c).hushed = s.hushed && c.Client.Mirror == nil
	return state(c).hushed
}

func (s *Server) pong(c *session) {
	s.sendNow(c, &wire.Ping{Rebuilding: s.wasWorking, Hush: s.hush(c), WaitingFor: s.planner.Shortfall(), Troubles: s.troubles})
}
