package server

import (
	"errors"
	"slices"

	"lifeboat/internal/core/review"
	"lifeboat/internal/core/sequencer"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// A device that is cloned with its memory gives one id to two writes. So a known id is not proof that a write is here.

var errRivalRejected = errors.New("another write has its id, and an operator has rejected this one")

// refuseRivals holds for review those of a batch's writes that differ from the ones stamped under their ids, and marks them so
// that their phone is told.
func (s *Server) refuseRivals(b *sequencer.Batch) error {
	for i := range b.Events {
		e := &b.Events[i]
		if b.Faults[i] != nil || e.ID.Phone != b.From.Client.Member.Phone {
			continue
		}
		switch differs, err := s.holdIfRival(e); {
		case err != nil:
			return err
		case differs:
			b.Faults[i] = s.faultOfRival(review.RivalID(e))
		}
	}
	return nil
}

// holdIfRival reads the stamped write from the disk only if it has another time. Thousands are sent again after a failover.
func (s *Server) holdIfRival(e *event.Event) (differs bool, err error) {
	stamps := s.ledger.Stamps(e.ID)
	i := slices.IndexFunc(stamps, s.ledger.Holds)
	if i < 0 {
		return false, nil
	}
	if _, inMemory := s.ledger.Reader(stamps[i].Span()); !inMemory {
		if written, err := s.ledger.SumOfTimes(stamps[i].Span()); err != nil || written == e.Time {
			return false, err
		}
	}
	return s.rebuild.review.HoldIfRival(*e)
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
