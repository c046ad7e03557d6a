package server

import (
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
)

// lateDealKey stores when keys were last given to a phone that had enrolled without them, under an earlier release.
const lateDealKey = "supgrade"

// dealKeys gives a phone that is about to be welcomed its keys, unless it has them.
func (s *Server) dealKeys(c *session) {
	if s.cfg.Dealer == nil || c.Client.Mirror != nil || s.cfg.Rehearsal != nil {
		return
	}
	if keys := s.cfg.Dealer.KeysOf(c.Client.Member.Phone); keys.Fingerprint() != s.members.gate.Proof(c).Keys {
		if s.members.gate.Proof(c).Join == nil {
			s.store.Put(lateDealKey, pack.Record(s.clock.Present()))
		}
		s.send(c, &wire.Keys{Keys: *keys})
	}
}

// upgrading reports whether a whole shift's phones may still lack their keys. A restart on that shift would need the kit.
func (s *Server) upgrading() bool {
	var dealt int64
	return s.clients.Uncounted() > 0 && pack.Load(s.store, lateDealKey, &dealt) == nil && dealt > s.upkeep.accounts.AbsentBefore()
}

// PhonesHoldKey reports whether as many phones as make a write safe can unlock this server, and no upgrade is under way.
// A phone that has reported under this server's fence stored its keys first.
func (s *Server) PhonesHoldKey() bool {
	holders := 0
	for _, m := range s.roster.Members() {
		if h := s.clients.Line(m.Line); h != nil && h.Keeps() {
			holders++
		}
		if holders == event.SafeCopies {
			return s.cfg.Dealer != nil && !s.upgrading()
		}
	}
	return false
}
