package server

import (
	"time"

	"lifeboat/internal/format/roster"
)

// upkeep is what a server has still to write down or hand on about who belongs to the site.
type upkeep struct {
	founding
	slips        map[roster.SlipID]*slip // nil until they are first needed
	bootsUnsaved []*holder
	actsShared   int                  // how many acts the roster had when phones were last sent them
	leaversSeen  time.Duration        // when the retiring phones were last looked at
	revenants    map[*holder][]uint64 // the boots, under each retired phone's key, that have not said that they are erased
}

// tendRoster runs in each Drain of an open term, before any entry is sent to a phone.
func (s *Server) tendRoster() {
	s.considerFounding()
	s.listReview()
	s.shareActs()
	s.saveBoots()
	s.releaseLeavers()
}
