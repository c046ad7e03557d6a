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
	change := roster.Change{Token: &token}
	change.Asked = s.askedBefore(&change, ago)
	return s.recordToken(change)
}

// RecordSignOut is RecordToken for a revocation that ends every token and sign-in of its name.
func (s *Server) RecordSignOut(token roster.Token, ago time.Duration) error {
	change := roster.Change{Token: &token, SignedOut: s.Time().Add(-ago).UnixMilli()}
	change.Asked = s.askedBefore(&change, ago)
	if ago > s.terms.Age() {
		change.Asked.Stored = change.SignedOut
	}
	return s.recordToken(change)
}

// SignOutNeedsPhones reports whether a sign-out that has waited would end for good a token that seems to be later. A phone's
// clock will tell whether that is so.
func (s *Server) SignOutNeedsPhones(name string, ago time.Duration) bool {
	return ago > s.terms.Age() && s.clock.Poll.Phones(s.now.Mono) == 0 && len(s.roster.TokensMadeAfter(name, s.Time().Add(-ago).UnixMilli())) > 0
}

// LatestTime is the time that a revocation would be given now, in Unix milliseconds, or zero if no two clocks agree.
func (s *Server) LatestTime() int64 {
	_, latest := s.clock.Bounds()
	return latest
}

// askedBefore dates an act that has waited. It gives no time if the clocks cannot be believed.
func (s *Server) askedBefore(change *roster.Change, ago time.Duration) *roster.Asked {
	now := s.timeFor(change)
	at := now - ago.Milliseconds()
	if now == 0 || ago < 0 || at < s.clock.Founded() {
		return &roster.Asked{}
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
