package server

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"lifeboat/internal/core/server/stamping/sequencer"
	"lifeboat/internal/format/access"
	"lifeboat/internal/format/restricted"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

// publishNoteKey puts the key of restricted notes on the roster, once the site has carers to restrict them to.
func (s *Server) publishNoteKey() {
	if s.cfg.Dealer != nil && s.roster.HasCarers() {
		_ = s.recordNoteKey(roster.NoteKey{Key: s.dealer().NoteKey()}) // the term is open, so it cannot fail
	}
}

func (s *Server) recordNoteKey(key roster.NoteKey) error {
	same := func(known roster.NoteKey) bool { return known.Key == key.Key && bytes.Equal(known.Salt, key.Salt) }
	if slices.ContainsFunc(s.roster.NoteKeys(), same) {
		return nil
	}
	defer s.shareRosterWithAll()
	return s.record(roster.Change{NoteKeys: []roster.NoteKey{key}})
}

// encryptNote encrypts an outside write as the roster now stands. If the history already has that write from an earlier
// roster, it uses that one, so that a write which is sent again after a change of kit or of carers is still one event.
func (s *Server) encryptNote(idempotencyKey string, w event.Write) (event.Write, error) {
	keys, namesakes := s.roster.NoteKeys(), restricted.Named(w.Body, s.roster.Namesakes())
	for i := range keys {
		if keys[i].Salt != nil {
			continue
		}
		for known := range len(namesakes) + 1 {
			earlier, err := restricted.Encrypt(w, keys[i:i+1], namesakes[:known], idempotencyKey)
			if err == nil && s.ledger.Stamps(sequencer.KeyedEvent(idempotencyKey, earlier).ID) != nil {
				return earlier, nil
			}
		}
	}
	return restricted.Encrypt(w, keys, namesakes, idempotencyKey)
}

// ImportNoteKey lets this site open a restricted note of another's. It must come before the note is stamped, so that
// every phone which is sent the note has its key. A key that does not fit is ignored.
func (s *Server) ImportNoteKey(e *event.Event, key trust.SharedKey) error {
	if note, err := restricted.OpenWith(e, key); err == nil {
		return s.recordNoteKey(note.Key)
	}
	return nil
}

// OpenNote gives the body of a restricted note, and logs the caller's reason.
func (s *Server) OpenNote(e *event.Event, reason string) (restricted.Note, error) {
	if s.terms.Open() == 0 {
		return restricted.Note{}, ErrNotStamping // the opening could not be stored
	}
	if err := restricted.CheckReason(reason); err != nil {
		return restricted.Note{}, err
	}
	note, err := restricted.Open(e, s.roster.NoteKeys())
	if err == nil {
		for _, chart := range e.Entities {
			s.LogAccess(access.OverrodeNote, chart, restricted.Override(e.ID, reason))
		}
	}
	return note, err
}

// EventReader returns a function, safe on any goroutine, that reads one event.
func (s *Server) EventReader(id event.ID) func() (*event.Event, error) {
	missing := fmt.Errorf("this server has no record with the id %s", id)
	stamps := s.history.Provable(id)
	if len(stamps) == 0 || !s.ledger.Holds(stamps[0]) {
		return func() (*event.Event, error) { return nil, missing }
	}
	read, _ := s.ledger.Reader(stamps[0].Span())
	return func() (*event.Event, error) {
		entries, err := read()
		if err != nil || len(entries) != 1 {
			return nil, cmp.Or(err, missing)
		}
		return &entries[0].Event, nil
	}
}
