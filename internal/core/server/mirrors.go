package server

import (
	"slices"

	"lifeboat/internal/core/server/air/delivery"
	"lifeboat/internal/format/wire"
)

// tellMirror queues the site's standing behind the sync that has just been planned, so that it never arrives before
// the records that it vouches for.
func (s *Server) tellMirror(c *session) {
	st := s.standing()
	m := &wire.SiteStanding{
		State: string(st.State), Missing: st.Missing, AsOf: st.AsOf.UnixMilli(), Stale: st.Stale,
		Events: s.ledger.View().Events(), MayLackRevocations: s.MayLackRevocations(),
	}
	told := s.upkeep.caveatsTold.Of(c)
	if last := *told; last == nil || !slices.Equal(last.Unheard, st.Unheard) || !slices.Equal(last.Except, st.Except) {
		m.Caveats = &wire.Caveats{Unheard: st.Unheard, Except: st.Except}
		*told = m.Caveats
	}
	s.air.lanes.Add(c, delivery.Routine, delivery.Ready(m))
}
