package server

import (
	"slices"

	"lifeboat/internal/core/server/reading/exposure"
	"lifeboat/internal/core/server/safety/shareplan"
)

// Exposure says what would be lost if the server died now.
func (s *Server) Exposure() Exposure {
	site := s.upkeep.accounts.Site()
	facts := exposure.Facts{
		History:       s.history,
		Clock:         s.clock,
		Unsafe:        s.writes.replicator.Unsafe(),
		Expected:      s.clients.ExpectedLines(),
		Unheard:       site.Unheard - site.Lapsed,
		AbsentBefore:  s.upkeep.accounts.AbsentBefore(),
		SmallestShift: s.upkeep.accounts.SmallestShift(),
		PhonesFull:    s.upkeep.accounts.PhonesFull(),
		NoCustody:     s.cfg.NoCustody,
		Unwrapped:     s.rebuild.review.CountUnwrapped(),
	}
	facts.Pages, facts.Loose = s.upkeep.accounts.Catalogue()
	facts.Large = s.upkeep.large.Use(facts.Pages)
	seals := shareplan.NewTally(facts.Pages)
	hubs := s.members.hubs.Foremost()
	for _, h := range s.clients.All {
		if m := h.Member; h.Session != nil && m.WrittenOff && !m.Revoked && !m.Retiring && m.Line == m.Phone {
			facts.WrittenOff++
		}
		if !s.upkeep.accounts.ReliedOn(h) {
			continue
		}
		phone := exposure.Phone{
			Name: h.Member.Label, Ward: h.Member.Ward, Online: h.Session != nil, Room: h.Space.Room, Whole: h.Holdings.Whole, Index: h.Holdings.Index,
			Keeper: s.upkeep.accounts.Keeper(h, seals), LargeShares: s.upkeep.accounts.LargeShares(h), LastSync: s.upkeep.syncer.LastSync(h),
		}
		phone.Hub = slices.Contains(hubs, h.Session)
		phone.KeepsAll = s.upkeep.accounts.KeepsAll(h)
		phone.InRemnants = s.history.InRemnants(h.Remnants)
		if phone.Online {
			phone.Outbox = s.writes.receipts.Pending(h.Session)
		}
		facts.Phones = append(facts.Phones, phone)
	}
	exposed := exposure.Of(facts)
	exposed.Listening, exposed.Hubs = s.members.hubs.Count()
	return exposed
}
