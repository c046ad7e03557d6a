package server

import (
	"lifeboat/internal/core/custody"
	"lifeboat/internal/core/exposure"
)

// Exposure says what would be lost if the server died now.
func (s *Server) Exposure() Exposure {
	facts := exposure.Facts{
		History:       s.history,
		Clock:         s.clock,
		Unsafe:        s.replicator.Unsafe(),
		Expected:      s.clients.ExpectedLines(),
		Unheard:       s.accounts.Site().Unheard,
		AbsentBefore:  s.accounts.AbsentBefore(),
		SmallestShift: s.accounts.SmallestShift(),
		PhonesFull:    s.accounts.PhonesFull(),
		NoCustody:     s.cfg.NoCustody,
	}
	facts.Pages, facts.Loose = s.accounts.Catalogue()
	facts.Large = s.large.Use(facts.Pages)
	seals := custody.NewTally(facts.Pages)
	for _, h := range s.clients.All {
		if !s.accounts.ReliedOn(h) {
			continue
		}
		phone := exposure.Phone{
			Name: h.Label, Ward: h.Ward, Online: h.Session != nil, Room: h.Space.Room, Whole: h.Holdings.Whole,
			Keeper: s.accounts.Keeper(h, seals), LargeShares: s.accounts.LargeShares(h), LastSync: s.syncer.LastSync(h),
		}
		if phone.Online {
			phone.Outbox = s.receipts.Pending(h.Session)
		}
		facts.Phones = append(facts.Phones, phone)
	}
	return exposure.Of(facts)
}
