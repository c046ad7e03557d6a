package server

import (
	"slices"
	"time"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
)

// mostDoubted is how many spans one record of the roster flags.
const mostDoubted = 8192

// RecordToken puts an API token, or its revocation, on the roster, unless that is no news.
// One that a revoked server made is never made the site's own.
func (s *Server) RecordToken(token roster.Token) error {
	return s.recordToken(roster.Change{Token: &token})
}

// RecordSignOut is RecordToken for a revocation that ends all of its name that the roster lacks, and was asked for some time ago.
func (s *Server) RecordSignOut(token roster.Token, ago time.Duration) error {
	return s.recordToken(roster.Change{Token: &token, SignedOut: s.Time().Add(-ago).UnixMilli()})
}

// NoteSignIn says that a token which is about to write is a browser's.
func (s *Server) NoteSignIn(in roster.SignIn) { s.rebuild.writers.NoteSignIn(in) }

// recordSignIn lets any server hold a browser's writes to a sign-out that this one has not heard of.
func (s *Server) recordSignIn(token event.Hash) error {
	in := s.rebuild.writers.Unrecorded(token)
	if in == nil {
		return nil
	}
	return s.announce(roster.Change{SignIn: in})
}

// doubt flags some writes on the roster, which outlives this server. The term must be open.
func (s *Server) doubt(writes event.Spans) {
	for some := range slices.Chunk(writes, mostDoubted) {
		_ = s.announce(roster.Change{Doubted: some})
	}
}

func (s *Server) recordToken(change roster.Change) error {
	token := change.Token
	known, ok := s.roster.Token(token.Hash)
	if known.Revoked || !token.Revoked && (ok || s.roster.TokenVoid(token.Hash)) {
		return nil
	}
	if token.Revoked {
		s.Commit() // so that the revocation lists all that is stamped
		change.Stamped = s.history.Extent
		change.Bounded = true
	}
	if err := s.record(change); err != nil {
		return err
	}
	s.shareActs()
	return nil
}
