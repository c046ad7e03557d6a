package server

import (
	"errors"

	"lifeboat/internal/core/server/known/history"
	"lifeboat/internal/core/server/safety/shareplan"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

// RevokeServer shuts out a stolen server. What is known to have been stamped by now stays valid, and nothing later is.
func (s *Server) RevokeServer(root trust.Secret, key trust.Key) error {
	s.Commit() // so that all that is stamped stays valid
	if due, err := s.checkRevocation(root, key); !due {
		return err
	}
	if s.rebuilding() {
		return ErrRebuilding
	}
	return s.revokeServer(root, key, nil)
}

func (s *Server) checkRevocation(root trust.Secret, key trust.Key) (due bool, _ error) {
	switch {
	case root.Key() != s.roster.Kit().Kit(s.cfg.Identity.Site):
		return false, errors.New("that kit belongs to another site, or is not in force; if a change of kit is unfinished, finish it first")
	case key == s.cfg.Identity.Cert.Key:
		return false, errors.New("a server cannot revoke itself; start a replacement with the kit, and revoke from there")
	case s.roster.ServerRevoked(key):
		return false, nil // revocations are united, so another would make valid whatever a thief has got onto the roster since
	}
	return true, nil
}

// revokeServer does not allow the server any of some positions, even if they are known.
func (s *Server) revokeServer(root trust.Secret, key trust.Key, but event.Spans) error {
	s.announceLostEnds() // the revocation may make them void
	s.listRelics(func(signer trust.Key) bool { return signer == key })
	held := s.heldSoFar().Minus(but)
	s.makeRoom(len(held.Append(nil)))
	revocation := &roster.Revocation{Key: key, Positions: s.borneOut(key).Minus(but), Roster: s.roster.Vector()}
	revocation.Sign(root)
	return s.announce(roster.Change{RevokeServer: revocation, Stamped: held, Bounded: true})
}

// heldSoFar is the positions whose bodies are here. A page that is in too many stretches to list goes by its index.
func (s *Server) heldSoFar() event.Spans {
	scattered := s.history.Scattered(history.FewSpans)
	return s.ledger.Held(s.history.Extent.Minus(scattered)).Union(s.ledger.Known().Intersect(scattered))
}

// borneOut is the extent, less what rests on one phone's word, or on a server's about the terms of others. That server
// could stamp such positions after its revocation, and be believed. If they are real, their events come to review.
func (s *Server) borneOut(servers ...trust.Key) event.Spans {
	var claims []event.Spans
	for _, h := range s.clients.All {
		if !h.Member.Revoked && h.Mirror == nil && h.Member.Line == h.Member.Phone {
			claims = append(claims, h.Holdings.Index.Union(h.Shares.Spans()).Union(h.Outbox).FromStart())
		}
	}
	return s.history.Signed(servers...).Union(shareplan.LayersOf(claims, 2).Top()).Intersect(s.history.Extent)
}
