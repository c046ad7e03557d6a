package server

import (
	"errors"
	"slices"

	"lifeboat/internal/core/server/rebuild/review"
	"lifeboat/internal/core/server/stamping/arrival"
	"lifeboat/internal/core/server/stamping/sequencer"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

// Every write that comes with no seal is judged by package arrival. This file acts on its verdicts for a phone's own writes.
// carried.go does so for those that holders bring, and import.go for the lines of an export.

var errRivalRejected = errors.New("another write has its id, and an operator has rejected this one")

// screenBatch holds for review those of a batch's writes that must not be stamped, and marks them so that their phone is told.
// They may be real care: a clone's, or recorded before the phone heard of its new role.
func (s *Server) screenBatch(b *sequencer.Batch) error {
	sender := &b.From.Client.Member
	for i := range b.Events {
		e := &b.Events[i]
		from := review.Source{Phone: sender.Phone, Malformed: b.Faults[i] != nil || e.ID.Phone != sender.Phone, Doubted: sender.Revoked}
		switch admitted, err := s.rebuild.review.Admit(e, from); {
		case err != nil && !errors.Is(err, review.ErrFull): // a phone keeps a held write, and offers it again
			return err
		case admitted.Verdict.ForReview() && e.Bare():
			b.Faults[i] = sequencer.ErrNeedsBlob
		case admitted.Verdict == arrival.Rival:
			b.Faults[i] = s.faultOfRival(admitted.ID)
		case admitted.Verdict == arrival.Hold:
			b.Faults[i] = wire.ErrHeldForReview
		}
	}
	return nil
}

// faultOfRival is nil once the write is safe under its new id, so that its phone can let go of it.
func (s *Server) faultOfRival(id event.ID) error {
	switch state, _, _ := s.WriteState(id); {
	case state == event.Safe:
		return nil
	case s.roster.Rejected(id):
		return errRivalRejected
	}
	return wire.ErrHeldForReview
}

// refuted reports whether a copy that was offered for an event's hole has proved false.
func (s *Server) refuted(id event.ID) bool {
	return slices.ContainsFunc(s.history.Provable(id), s.rebuild.filler.Refuted)
}

// ReceivedWrites counts what became of an outbox.
type ReceivedWrites struct {
	New       int `json:"new"`
	Known     int `json:"known"`      // they were in the history already
	ForReview int `json:"for_review"` // the phone is revoked or is not a carer's, or another write has the id
	Refused   int `json:"refused"`    // they are malformed, or another phone's
}

// ReceiveWrites stamps some of a phone's outbox under its own author, and adds to the tally. It returns review.ErrFull only
// once it has judged them all, so that each write which is turned away marks its chart, and the others are stamped.
func (s *Server) ReceiveWrites(key trust.Key, writes []event.Event, tally *ReceivedWrites) error {
	if s.terms.Open() == 0 {
		return ErrNotStamping
	}
	author, err := s.sender(key)
	if err != nil {
		return err
	}
	var turnedAway error
	for _, e := range writes {
		from := review.Source{Phone: author.Phone, Malformed: e.Check() != nil || e.ID.Phone != author.Phone, Refuted: s.refuted(e.ID), Thorough: true}
		switch admitted, err := s.rebuild.review.Admit(&e, from); {
		case errors.Is(err, review.ErrFull):
			turnedAway = err
		case err != nil:
			return err
		case admitted.Verdict == arrival.Refuse:
			tally.Refused++
		case admitted.Verdict == arrival.Known || admitted.Verdict == arrival.Rival && s.history.HasEvent(admitted.ID):
			tally.Known++
		case admitted.Verdict.ForReview():
			tally.ForReview++
		default:
			if _, err := s.Import(e, 0); err != nil {
				return err
			}
			tally.New++
		}
	}
	return turnedAway
}
