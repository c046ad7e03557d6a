package server

import (
	"slices"
	"time"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
)

// mostDoubted is how many spans one record of the roster flags.
const mostDoubted = 8192

// RecordToken puts an API token, or its revocation, on the roster, unless it is there already.
// One that a revoked server made is never made the site's own.
func (s *Server) RecordToken(token roster.Token) error {
	return s.recordToken(roster.Change{Token: &token})
}

// RecordTokenMade is RecordToken for a token that was made some time ago.
func (s *Server) RecordTokenMade(token roster.Token, ago time.Duration) error {
	return s.recordToken(roster.Change{Token: &token, Asked: s.askedBefore(ago)})
}

// RecordSignOut is RecordToken for a revocation that ends every token and sign-in of its name.
func (s *Server) RecordSignOut(token roster.Token, ago time.Duration) error {
	return s.recordToken(roster.Change{Token: &token, SignedOut: s.Time().Add(-ago).UnixMilli(), Asked: s.askedBefore(ago)})
}

// askedBefore dates an act that has waited. It is nil, which stands for now, if the clocks cannot be believed.
func (s *Server) askedBefore(ago time.Duration) *roster.Asked {
	at := s.clock.Confirmed() - ago.Milliseconds()
	if s.clock.Confirmed() == 0 || ago < 0 || at < s.clock.Founded() {
		return nil
	}
	return &roster.Asked{Time: at}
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
