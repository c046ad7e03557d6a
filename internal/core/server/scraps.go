package server

import (
	"lifeboat/internal/core/server/air/transfer"
	"lifeboat/internal/core/server/rebuild/planner"
	"lifeboat/internal/format/share"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// Scraps are a phone's symbols of written-off positions that this server lacks. A rebuild fetches only those that it could use
// now. The server takes the rest from a phone that retires, so that a phone which was thought lost can still complete them.

// keepsScraps reports whether phones may leave theirs with this server. Symbols decode only together, so at a mission's close,
// when every phone leaves, that is one server: the first to have closed the mission, of those that are not revoked.
func (s *Server) keepsScraps() bool {
	if !s.roster.Closed() {
		return true
	}
	for _, act := range s.roster.Acts() {
		if closer, _ := s.roster.ServerOf(act.Record.Term); act.Change.Close != nil && !s.roster.ServerRevoked(closer) {
			return closer == s.Key()
		}
	}
	return false
}

// awaitScraps gives the written-off and void positions whose symbols a phone must keep. It asks for the next of the
// former unless some are on their way.
func (s *Server) awaitScraps(c *session) (left event.Spans) {
	asked := s.uploading(func(u *upload) bool { return u.scraps && u.session == c })
	keeps := s.keepsScraps()
	for _, holding := range c.Client.Shares {
		rest := holding.Spans
		if keeps {
			rest = rest.Minus(s.rebuild.salvager.KeepShares(c.Client, holding))
		}
		left = left.Union(rest.Intersect(s.history.Void))
		wanted := rest.Intersect(s.roster.WrittenOff()).Minus(s.history.Void)
		for _, page := range wanted.Pages() {
			its := wanted.Within(page)
			its = its.Minus(s.ledger.Held(its))
			taken := len(its) == 0 || s.rebuild.fetcher.HasAllOf(c.Client.Number, holding, its)
			if !taken || !keeps {
				left = left.Union(its)
			}
			if !taken && !asked {
				asked = true
				s.askScraps(c, planner.Piece{Spans: its, Layer: holding.Layer, Count: share.Half})
			}
		}
	}
	return left
}

func (s *Server) askScraps(c *session, piece planner.Piece) {
	u := &upload{session: c, pieces: []planner.Piece{piece}, proofs: s.rebuild.fetcher.NeedsProofs(piece), scraps: true}
	first, _ := s.startUpload(u, transfer.Outboxes)
	s.sendNow(c, s.rebuild.fetcher.Request(u.pieces, first))
}

func (s *Server) takeScraps(u *upload, answer wire.Message) {
	m, ok := answer.(*wire.Symbols)
	if ok && !s.askedTooLittle(u, u.pieces[0]) && s.rebuild.fetcher.TakeSymbols(s.now.Mono, u.session.Client.Member.Phone, u.pieces[0], m.Shares) {
		s.awaitScraps(u.session)
	}
}
