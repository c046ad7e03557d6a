package server

import (
	"slices"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/unlock"
)

// This file changes who may do what, and holds each phone to its role.

// carersInRecord is how many carers one record of the roster names.
const carersInRecord = 20

// ChangeRole says what a phone may do from now on.
func (s *Server) ChangeRole(name string, role roster.Role) error {
	m, err := s.members.desk.Named(name)
	if err != nil {
		return err
	}
	s.Commit() // so that the change lists all that is stamped
	change := roster.Change{Role: &roster.RoleChange{Phone: m.Phone, Role: role}, Stamped: s.history.Extent, Asked: &roster.Asked{Name: name}}
	if m.Role.Writes() && !role.Writes() {
		change.Written = s.writtenBy(m.Phone)
	}
	if !m.Role.Writes() && role.Writes() {
		change.Forbidden = s.forbiddenOf(m)
	}
	return s.announce(change)
}

// forbiddenOf is the writes that a phone is known to have made against its role. The roster lists only some of those by itself.
func (s *Server) forbiddenOf(m roster.Member) stretch.Ranges {
	const mostRanges = 1024
	ids := s.rebuild.review.HeldOf(m.Phone).Union(s.writes.holders.CarriedOf(m.Phone)).Minus(m.WrittenAsCarer)
	return ids[:min(len(ids), mostRanges)]
}

// ChangeCarers adds carers to the roster, or removes them.
func (s *Server) ChangeCarers(carers []roster.Carer) error { return s.recordCarers(carers, false) }

// ChangePINs replaces the PINs of carers who are on the roster.
func (s *Server) ChangePINs(carers []roster.Carer) error { return s.recordCarers(carers, true) }

func (s *Server) recordCarers(carers []roster.Carer, onlyPINs bool) error {
	for some := range slices.Chunk(s.withKeyedPINs(carers), carersInRecord) {
		if err := s.record(roster.Change{Carers: some, OnlyPINs: onlyPINs}); err != nil {
			return err
		}
	}
	s.publishNoteKey()
	s.shareActs()
	return nil
}

// RelistCarers has carers who are on the roster stay there, though another server may have removed them. They keep their PINs.
func (s *Server) RelistCarers(names []string) error {
	defer s.shareActs()
	for some := range slices.Chunk(names, carersInRecord) {
		if err := s.record(roster.Change{Relisted: some}); err != nil {
			return err
		}
	}
	return nil
}

// RemoveCarers ends some carers' PINs. Their records stay as they are.
func (s *Server) RemoveCarers(names []string) error {
	removed, err := s.members.desk.Removals(names)
	if err != nil {
		return err
	}
	return s.ChangeCarers(removed)
}

// maySend is the table of a client's messages, by the role that each needs. One that has no row is refused.
// None is logged here: a phone fetches charts that nobody opens, and logs for itself what its user reads.
func maySend(role roster.Role, m wire.Message) (allowed, listed bool) {
	switch m.(type) {
	case *wire.AskChart, *wire.AskCharts, *wire.AskNews, *wire.AskList, *wire.AskStamped, *wire.Confirm:
		return role.Reads(), true
	case *wire.Watch, *wire.Posts, *wire.NextPosts:
		return true, true // the relay judges each, since a batch that was skipped would spoil the unpacking of the next
	case *wire.Submit:
		return true, true // screenBatch judges each write, since some may be from before a change of role
	case *wire.Ping, *wire.Table, *wire.Called, *wire.Goodbye, *wire.Report, *wire.Remnants, *wire.LostWrite, *wire.Carrying, *wire.CopiedLocked, *wire.Timed,
		*wire.Listening, *wire.Voids, *wire.Waiting, *wire.Ack, *wire.Chunk, *wire.Got, *wire.Echo,
		*wire.Begun, *wire.Sample, *wire.KitWord, *wire.NoRoom, *wire.Erased, *wire.LogHeld, *wire.LogSegments,
		*wire.Accesses, *wire.RivalKeys, *wire.Roster, *wire.Found, *wire.ProveCarried, *wire.Witness, *wire.PileHeld, *wire.HeldForReview:
		return true, true // these show no record, and every phone keeps copies
	}
	return false, false
}

// holderKey encrypts the runs that are sent to holders. It is nil on a server that deals no keys.
func (s *Server) holderKey() *run.Key {
	if s.cfg.Dealer == nil {
		return nil
	}
	return new(run.Key(s.dealer().HolderKey()))
}

// decrypted undoes the encryption of a run that has been on a holder. A run that cannot be decrypted fails its seal later.
func (s *Server) decrypted(r run.Run) run.Run {
	if r.Encrypted() {
		for _, dealer := range s.cfg.Dealer.WithEarlier() {
			r = run.Key(dealer.HolderKey()).Decrypt(r)
		}
		for _, rival := range s.rivalKeys.private() {
			r = run.Key(unlock.HolderKeyOf(rival)).Decrypt(r)
		}
	}
	return r
}

// decryptAnswer is decrypted for every run that a phone has uploaded.
func (s *Server) decryptAnswer(answer wire.Message) {
	if m, ok := answer.(*wire.Runs); ok {
		for i, r := range m.Runs {
			m.Runs[i] = s.decrypted(r)
		}
	}
}
