package server

import (
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// onAskStamped names those of some writes that the server holds, with their bodies.
func (s *Server) onAskStamped(c *session, m *wire.AskStamped) error {
	if !m.IDs.Valid() || m.IDs.Len() > wire.MaxAskedStamped {
		return event.ErrMalformed
	}
	if !c.Fenced {
		return nil
	}
	answer := &wire.Stamped{}
	for _, r := range m.IDs {
		for counter, at := range s.ledger.StampedFrom(r.At(r.From), r.To) {
			if s.ledger.Holds(at) {
				answer.IDs.Add(r.At(counter))
			}
		}
	}
	s.send(c, answer)
	return nil
}
