package server

import (
	"cmp"
	"time"

	"lifeboat/internal/core/server/safety/compaction"
	"lifeboat/internal/core/server/safety/shareplan"
	"lifeboat/internal/model/event"
)

// Only a closed page is cut into shares, and so leaves the phones' readable records. A quiet site would take weeks to fill
// one, so it is closed early, by going on in a new term. One that is too small to be coded would stay readable for good, so
// an old page is weighed first.
const (
	closePageAfter = 24 * time.Hour
	weighings      = 24 // in each further such time
)

// openPage is the page that is being filled.
type openPage struct {
	span    event.Span
	weighAt time.Duration // by the monotonic clock
	ripe    bool          // it is old enough, and large enough
}

// pageIsRipe reports whether the page that is being filled should be closed now.
func (s *Server) pageIsRipe() bool {
	span, bytes := s.ledger.Filling()
	if s.terms.Open() == 0 || bytes == 0 {
		return false
	}
	page := &s.openPage
	if span != page.span {
		*page = openPage{span: span, weighAt: s.now.Mono + cmp.Or(s.cfg.ClosePageAfter, closePageAfter)}
	}
	if !page.ripe && s.now.Mono >= page.weighAt {
		page.weighAt = s.now.Mono + cmp.Or(s.cfg.ClosePageAfter, closePageAfter)/weighings
		start(s, compaction.Weigh(s.history, span, s.air.sealer.Signer()))
	}
	// A server that has lost its phones must not outrank the one that has them.
	return page.ripe && !s.wasWorking && s.PhonesInTouch() >= event.SafeCopies
}

func (s *Server) onWeighed(w compaction.Weight) {
	if w.Page == s.openPage.span && w.Bytes >= shareplan.LeastCoded {
		s.openPage.ripe = true
	}
}
