package server

import (
	"lifeboat/internal/core/planner"
	"lifeboat/internal/core/transfer"
	"lifeboat/internal/format/share"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// Scraps are a phone's symbols of written-off positions that this server lacks. A rebuild fetches only those that it could use
// now. At a mission's close the server takes the rest, so that a phone which was thought lost can still complete them.

// awaitScraps gives the positions of a phone's scraps, and asks for the next unless some are on their way.
func (s *Server) awaitScraps(c *session) (left event.Spans) {
	asked := s.uploading(func(u *upload) bool { return u.scraps && u.session == c })
	for _, holding := range c.Client.Shares {
		wanted := holding.Spans.Intersect(s.roster.WrittenOff())
		for _, page := range wanted.Pages() {
			its := wanted.Within(page)
			its = its.Minus(s.ledger.Held(its))
			if len(its) == 0 || s.rebuild.fetcher.HasAllOf(c.Client.Number, holding, its) {
				continue
			}
			left = left.Union(its)
			if !asked {
				asked = true
				s.askScraps(c, planner.Piece{Spans: its, Layer: holding.Layer, Count: share.Half})
			}
		}
	}
	return left
}

func (s *Server) askScraps(c *session, piece planner.Piece) {
	u := &upload{session: c, piece: piece, proofs: s.rebuild.fetcher.NeedsProofs(piece), scraps: true}
	first, _ := s.startUpload(u, transfer.Outboxes)
	s.sendNow(c, s.rebuild.fetcher.Request(piece, first))
}

func (s *Server) takeScraps(u *upload, answer wire.Message) {
	m, ok := answer.(*wire.Symbols)
	if ok && !s.askedTooLittle(u) && s.rebuild.fetcher.TakeSymbols(s.now.Mono, u.session.Client.Member.Phone, u.piece, m.Shares) {
		s.awaitScraps(u.session)
	}
}
