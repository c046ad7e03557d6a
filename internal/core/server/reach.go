package server

import (
	"slices"
	"time"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/operator/move"
)

// inTouchFor is twice the longest that a connected phone stays silent.
const inTouchFor = 5 * time.Second

// PhonesInTouch counts the phones that are connected and have spoken lately. Of two servers, the one with more leads.
func (s *Server) PhonesInTouch() (n int) {
	for _, c := range s.clients.Seated() {
		if h := c.Client; h.Mirror == nil && !h.Member.Revoked && s.now.Mono-c.LastHeard < inTouchFor {
			n++
		}
	}
	return n
}

// MayLackRevocations reports whether the site has phones from before this server's term, and none of them has brought its
// roster. Only they could tell it of what another server has revoked.
func (s *Server) MayLackRevocations() bool {
	waiting := false
	for _, m := range s.roster.Members() {
		if !clients.Expected(m) || m.Line != m.Phone || m.Record.Term == s.terms.Last() {
			continue
		}
		if s.clients.Line(m.Line) != nil {
			return false
		}
		waiting = true
	}
	return waiting && !s.roster.Closed()
}

// Revoked reports whether the server knows that it has been revoked. It then never stamps again.
func (s *Server) Revoked() bool { return s.terms.Revoked() }

// MoveTo says which addresses this server gives to phones. The host calls it several times a second.
func (s *Server) MoveTo(urls []string) {
	changed := !slices.Equal(urls, s.cfg.Addresses)
	s.cfg.Addresses = urls
	if changed && s.terms.Open() != 0 { // otherwise the next term records them
		s.giveAddresses()
	}
	s.moves.Tend(s.roster, s.clients)
}

// giveAddresses puts this server's addresses on the roster. A term must be open.
func (s *Server) giveAddresses() {
	if len(s.cfg.Addresses) > 0 {
		s.moves.Arrive(s.now.Mono, s.cfg.Addresses[0], s.roster)
	}
	for _, url := range slices.Backward(s.cfg.Addresses) {
		_ = s.addAddress(url) // the term is open, so it cannot fail
	}
}

// Move says which phones may not know this server's address, and which addresses they do know.
func (s *Server) Move() move.Move {
	if len(s.cfg.Addresses) == 0 {
		return move.Move{}
	}
	return s.moves.At(s.cfg.Addresses[0], s.roster)
}
