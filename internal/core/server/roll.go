package server

import "lifeboat/internal/format/wire"

// onAskRoll serves a form for a dose, which asks again until every phone that it names has answered.
func (s *Server) onAskRoll(c *session, m *wire.AskRoll) {
	if !c.Fenced {
		return
	}
	roll := &wire.Roll{Number: m.Number}
	roll.Unheard = s.roll.CallInUse(c, m, func(to *session, echo *wire.AskEcho) { s.sendNow(to, echo) })
	if len(roll.Unheard) == 0 {
		s.Commit()
	}
	if extent := s.history.Extent; len(extent) > 0 {
		roll.Through = extent[len(extent)-1].Last()
	}
	s.sendNow(c, roll)
}
