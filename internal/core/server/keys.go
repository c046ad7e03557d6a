package server

import (
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// dealKeys gives a phone that is about to be welcomed its keys, unless it has them.
func (s *Server) dealKeys(c *session) {
	if s.cfg.Dealer == nil || c.Client.Mirror != nil {
		return
	}
	if keys := s.cfg.Dealer.KeysOf(c.Client.Member.Phone); keys.Fingerprint() != s.members.gate.Proof(c).Keys {
		s.send(c, &wire.Keys{Keys: *keys})
	}
}

// PhonesHoldKey reports whether as many phones as make a write safe are known to be able to unlock this server.
// A phone that has reported under this server's fence stored its keys first.
func (s *Server) PhonesHoldKey() bool {
	holders := 0
	for _, m := range s.roster.Members() {
		if h := s.clients.Line(m.Line); h != nil && h.Keeps() {
			holders++
		}
		if holders == event.SafeCopies {
			return s.cfg.Dealer != nil
		}
	}
	return false
}
