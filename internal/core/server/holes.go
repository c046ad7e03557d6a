package server

import (
	"slices"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/wire"
)

// This file has the roster keep what this server knows of writes with no stamp. The next would otherwise count them with
// whichever pages it lacks.

// noteBound takes a phone's first report in a term. A second device's writes are in no one order with the first's.
func (s *Server) noteBound(c *session, m *wire.Report) {
	author, boots := c.Client.Member, s.members.gate.Proof(c).Boots
	if c.Client.Mirror != nil || author.Line != author.Phone || len(boots) == 0 {
		return
	}
	bound := roster.Bound{Term: m.Term, Last: m.Newest, Boots: slices.Clone(boots[:len(boots)-1])}
	bound.Last.Phone = author.Phone
	s.members.holes.NoteBound(s.history, bound)
}

func (s *Server) recordHoles() { s.announceHolesDue(false) }

// announceHoles is for before a write-off, which leaves no phone to fill them.
func (s *Server) announceHoles() { s.announceHolesDue(true) }

func (s *Server) announceHolesDue(atOnce bool) {
	if !s.afterRebuild() || s.ledger.Behind() {
		return
	}
	for _, change := range s.members.holes.Changes(s.history, s.now.Mono, atOnce) {
		_ = s.announce(change) // it fails only if no term is open, and is tried again
	}
}
