package server

import (
	"slices"
	"time"

	"lifeboat/internal/core/server/rebuild/rollcall"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
)

// WriteOffPhone stops the roll call waiting for a phone, or starts it again.
func (s *Server) WriteOffPhone(name string, off bool) error {
	return s.WriteOffPhones([]string{name}, off)
}

// WriteOffPhones is WriteOffPhone for several, in one act. If any name is unknown, nothing is changed.
func (s *Server) WriteOffPhones(names []string, off bool) error {
	var changes []roster.Change
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		change, err := s.members.desk.WriteOffPhone(name, off)
		if err != nil {
			return err
		}
		changes = append(changes, *change)
	}
	if len(changes) == 0 {
		return nil
	}
	defer s.spreadRoster() // once, so that each remaining phone is sent one message
	s.recordBlindSpells(true)
	s.announceHoles()
	for _, change := range changes {
		if err := s.record(change); err != nil {
			return err
		}
		s.members.desk.NoteWriteOff(change.WriteOff.Line)
	}
	return nil
}

// An UnheardPhone is one that the roll call is waiting for.
type UnheardPhone struct {
	Name string `json:"name"`
	Ward string `json:"ward"`
	// SilentSince is the latest time at which it can have been in touch with a server, as far as this one knows.
	SilentSince time.Time `json:"silent_since"`
}

// UnheardPhones is those that are not connected, and that have been silent for at least some time.
func (s *Server) UnheardPhones(silentFor time.Duration) ([]UnheardPhone, error) {
	if s.terms.Open() == 0 {
		return nil, ErrNotStamping
	}
	now, unheard := s.Time(), s.rollCall().Unheard
	phones := []UnheardPhone{}
	for _, p := range s.phoneStatuses() {
		since := slices.MaxFunc([]time.Time{p.LastContact, p.LastContactBefore, p.KnownUntil}, time.Time.Compare)
		if since.IsZero() || since.After(now) {
			since = now.Add(-s.terms.RollCallAge())
		}
		if slices.Contains(unheard, p.Name) && !p.Online && now.Sub(since) >= silentFor {
			phones = append(phones, UnheardPhone{Name: p.Name, Ward: p.Ward, SilentSince: since.UTC().Truncate(time.Second)})
		}
	}
	return phones, nil
}

// watchBlindSpells keeps the roster's word on who is unheard up to date. Phones get that with their next sync, unless
// it begins or ends a caution on their charts or boards.
func (s *Server) watchBlindSpells() {
	if s.now.Mono < s.members.blindDue {
		return
	}
	s.members.blindDue = s.now.Mono + time.Second
	s.roll.NoteHeard()
	if !s.afterRebuild() {
		return
	}
	cautions, awaited := len(s.roster.BlindSpells()), s.roster.AwaitsSeveral()
	if s.recordBlindSpells(false); len(s.roster.BlindSpells()) != cautions || s.roster.AwaitsSeveral() != awaited {
		s.spreadRoster()
	}
}

// recordBlindSpells must be called, with atOnce set, before any phone is written off or revoked.
func (s *Server) recordBlindSpells(atOnce bool) {
	if s.terms.Open() == 0 {
		return
	}
	s.roll.NoteHeard()
	earlier := rollcall.Earlier{
		Contact: func(line event.PhoneID) time.Time {
			at, _ := s.checkpoints.LastContact(line)
			return at
		},
		AbsentAfter: time.Duration(s.clock.Present()-s.upkeep.accounts.AbsentBefore()) * time.Millisecond,
	}
	for _, change := range s.roll.BlindChanges(earlier, atOnce) {
		_ = s.record(change) // the term is open, so it cannot fail
	}
}
