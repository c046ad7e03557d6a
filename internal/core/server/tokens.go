package server

import (
	"time"

	"lifeboat/internal/format/roster"
)

// RecordToken puts an API token, or its revocation, on the roster, unless that is no news.
// One that a revoked server made is never made the site's own.
func (s *Server) RecordToken(token roster.Token) error {
	return s.recordToken(roster.Change{Token: &token})
}

// RecordSignOut is RecordToken for a revocation that ends all of its name that the roster lacks, and was asked for some time ago.
func (s *Server) RecordSignOut(token roster.Token, ago time.Duration) error {
	return s.recordToken(roster.Change{Token: &token, SignedOut: s.Time().Add(-ago).UnixMilli()})
}

func (s *Server) recordToken(change roster.Change) error {
	token := change.Token
	known, ok := s.roster.Token(token.Hash)
	if known.Revoked || !token.Revoked && (ok || s.roster.TokenVoid(token.Hash)) {
		return nil
	}
	if s.terms.Open() != 0 && !s.terms.HasRoom(0) {
		s.openTerm()
	}
	if err := s.terms.Record(change); err != nil {
		return err
	}
	s.shareActs()
	return nil
}
