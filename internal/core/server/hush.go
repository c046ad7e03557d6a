package server

import (
	"time"

	"lifeboat/internal/core/clients"
	"lifeboat/internal/core/delivery"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// In a rebuild the channel is full, and Wi-Fi charges for each turn however little it carries. This file spares the
// turns that can wait: idle phones' pings, and the word that a write is safe.

const (
	// Phones ping less often while at least this many entries are still to come. If the server dies then, the next one
	// has that much to fetch before it needs the idle phones, and any phone that writes or sends notices at once.
	hushWhileMissing = 200_000
	// The word that a write is safe waits this long to share a turn with the phone's next receipt.
	safeWaits       = 3 * time.Second
	safeWaitsIfSlow = 5 * time.Second
)

// hushing is what the phones have been told to put off, and what they have yet to be told.
type hushing struct {
	hushed   bool
	hushedAt time.Duration // when that was last worked out
	troubles wire.Troubles // as the host last said
	untold   clients.Queue // sessions with writes that are safe
	toldAt   time.Duration // when they were last gone through, or zero if some word cannot wait
}

// reviewHush starts the hush, which phones learn of as they speak, and ends it, which they are told at once.
func (s *Server) reviewHush() {
	if s.now.Mono-s.hushedAt < surveyEvery {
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

// noteSafe has an author told that some of its writes are safe.
func (s *Server) noteSafe(c *session, own event.Spans) {
	if len(state(c).safe) == 0 {
		state(c).safeSince = s.now.Mono
	}
	state(c).safe = state(c).safe.Union(own)
	s.untold.Add(c)
	if state(c).safe.Len() > liveWrites {
		s.toldAt = 0
	}
}

// tellSafe sends the word that can wait no longer.
func (s *Server) tellSafe() {
	if s.hushed && s.toldAt != 0 && s.now.Mono-s.toldAt < surveyEvery {
		return // a thousand sessions may be waiting, and none for this moment
	}
	s.toldAt = s.now.Mono
	s.untold.Serve(func(c *session) bool {
		waits := safeWaits
		if c.Client.Slow() {
			waits = safeWaitsIfSlow
		}
		if !s.hushed || state(c).safe.Len() > liveWrites || s.now.Mono-state(c).safeSince >= waits {
			s.flushSafe(c)
		}
		return len(state(c).safe) == 0
	})
}

func (s *Server) flushSafe(c *session) {
	if len(state(c).safe) > 0 {
		s.lanes.Add(c, delivery.Prompt, delivery.Ready(&wire.Safe{Positions: state(c).safe}))
		state(c).safe = nil
	}
}
