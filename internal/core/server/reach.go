package server

import (
	"slices"
	"time"

	"lifeboat/internal/core/clients"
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

// MoveTo changes the addresses that this server gives to phones.
func (s *Server) MoveTo(urls []string) {
	if slices.Equal(urls, s.cfg.Addresses) {
		return
	}
	s.cfg.Addresses = urls
	for _, url := range slices.Backward(urls) {
		_ = s.addAddress(url) // if no term is open, the next one records it
	}
}
