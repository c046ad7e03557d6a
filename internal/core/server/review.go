package server

import (
	"fmt"
	"maps"
	"slices"

	"lifeboat/internal/core/server/operator/acts"
	"lifeboat/internal/core/server/rebuild/recovery"
	"lifeboat/internal/core/server/rebuild/review"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// ForReview is the events of revoked phones and servers that are not in the history, in each author's order.
func (s *Server) ForReview() []event.Event { return s.rebuild.review.Events() }

// ChartsInReview is those that lack a record because it awaits review, in no order. See review.Queue.Charts.
func (s *Server) ChartsInReview() []event.Entity {
	return slices.Collect(maps.Keys(s.rebuild.review.Charts(s.clock.Believed(), s.heldChartKeys)))
}

// A HeldAct is an operator's act, or a thief's, that a server's revocation does not cover.
type HeldAct = acts.HeldAct

// HeldActs is those that an operator has yet to make again or dismiss.
func (s *Server) HeldActs() []HeldAct { return s.members.desk.Held() }

// DismissActs is the operator's word that some held acts are not wanted.
func (s *Server) DismissActs(ids []event.Position) error {
	return s.act(s.members.desk.Dismissal(ids))
}

// pollRevoked asks a revoked phone for its new writes. It is in no term, and so sends none unasked.
func (s *Server) pollRevoked(c *session) {
	if c.Client.Member.Revoked && c.Client.Mirror == nil && c.Reported && s.writes.outboxes.HandedOver(c) {
		s.writes.outboxes.Want(c, true)
	}
}

// takeVoids learns where those events had been stamped that a spare held for review.
func (s *Server) takeVoids(c *session, m *wire.Voids) {
	for _, stamp := range m.Stamps {
		if c.Client.Mirror != nil && stamp.At.Span().Valid() {
			s.rebuild.review.NoteVoid(stamp.At, stamp.ID)
		}
	}
}

// takeHeld takes a batch of the events that a spare holds for review.
func (s *Server) takeHeld(c *session, batch *wire.Submit) error {
	events, err := batch.Events()
	if err != nil {
		return err
	}
	s.rebuild.review.HoldAll(events)
	s.writes.outboxes.Took(c, events, batch.More)
	return nil
}

// listReview puts the ids of newly held events on the roster, so that a replacement knows what it lacks.
func (s *Server) listReview() {
	if s.history.Term() == 0 {
		return
	}
	if fresh := s.rebuild.review.TakeUnlisted(s.heldChartKeys); len(fresh) > 0 {
		charts := s.rebuild.review.SealCharts(fresh, s.clock.Believed(), s.heldChartKeys)
		_ = s.announce(roster.Change{Review: &roster.Review{Events: fresh}, HeldCharts: charts}) // the term is open, so it cannot fail
	}
}

// NotAllHeld is why an acceptance of some events is refused, if only so many of them can be found.
func NotAllHeld(found, of int) error {
	return fmt.Errorf("only %d of those %d events are held for review", found, of)
}

// AcceptReviewed puts held events in the history. They keep their authors, ids and positions.
// They stay in the store, and stop being listed.
func (s *Server) AcceptReviewed(ids []event.ID) error {
	if s.terms.Open() == 0 {
		return ErrNotStamping
	}
	events := s.rebuild.review.EventsAmong(ids)
	if len(events) != len(ids) {
		return NotAllHeld(len(events), len(ids))
	}
	entries, events, err := s.rebuild.review.AtOwnPositions(s.rebuild.review.WithoutEntering(events))
	if err != nil {
		return err
	}
	if events, err = s.fillHoles(events); err != nil {
		return err
	}
	if err := s.admitInPlace(entries); err != nil {
		return err
	}
	err = s.rebuild.review.Accept(events, func(e event.Event) event.Position {
		if s.writes.sequencer.NeedsNewTerm(&e) {
			s.openTerm()
		}
		return s.place(e)
	})
	s.Commit()
	return err
}

// admitInPlace seals some entries at their own positions, and has them copied. They must be in order.
func (s *Server) admitInPlace(entries []event.Entry) error {
	var positions event.Spans
	for i := range entries {
		e := &entries[i]
		positions = positions.Extend(e.Position.Span())
		if s.history.Void.Has(e.Position) && !e.Detached() { // or a thief could keep an allergy out of the summaries
			e.Essential = e.Essential || s.isEssential(e.Kind)
		}
	}
	if err := s.admitPositions(positions.Intersect(s.history.Void)); err != nil {
		return err
	}
	s.writes.replicator.AwaitOutside(s.sealInPlace(entries))
	for i := range entries {
		s.rebuild.review.NoteSealed(entries[i].ID, entries[i].Position)
	}
	return nil
}

// admitPositions must come before their seals, which no phone would otherwise take.
func (s *Server) admitPositions(positions event.Spans) error {
	const mostSpans = 16 << 10
	for some := range slices.Chunk(positions, mostSpans) {
		if err := s.announce(roster.Change{Admitted: some}); err != nil {
			return err
		}
	}
	return nil
}

// fillHoles puts back the bodies of those events that have positions already, and returns the others. If any of them
// differs from what was stamped, it changes nothing.
func (s *Server) fillHoles(events []event.Event) (unstamped []event.Event, err error) {
	copies := map[event.Position]event.Event{}
	var holes []event.Span
	for _, e := range events {
		if stamps := s.history.Provable(e.ID); len(stamps) > 0 {
			copies[stamps[0]] = e
			holes = append(holes, stamps[0].Span())
		} else {
			unstamped = append(unstamped, e)
		}
	}
	runs, err := recovery.FillNow(s.history, copies, s.air.sealer.Signer())
	if err != nil {
		return nil, err
	}
	s.writes.replicator.AwaitOutside(event.SpansOf(holes...))
	s.keepOwn(runs)
	for at, e := range copies {
		s.rebuild.review.NoteSealed(e.ID, at)
	}
	return unstamped, nil
}

// AcceptEvents is the operator's word that some events under review are true. Those that are held go into the
// history, and those that are there already lose their flag.
func (s *Server) AcceptEvents(ids []event.ID) error {
	intruded := s.rebuild.review.Intruded()
	isIntruded := func(id event.ID) bool {
		_, found := slices.BinarySearchFunc(intruded, id, event.ID.Compare)
		return found
	}
	held := slices.DeleteFunc(slices.Clone(ids), isIntruded)
	if err := s.AcceptReviewed(held); err != nil {
		return err
	}
	for some := range slices.Chunk(ids, review.MaxListed) {
		change := roster.Change{Review: &roster.Review{Events: some, Accepted: true}}
		if slices.ContainsFunc(some, func(id event.ID) bool { return !isIntruded(id) && s.roster.HeldCharts(id) == nil }) { // this record may outlive their stamps
			change.HeldCharts = s.rebuild.review.SealCharts(slices.DeleteFunc(slices.Clone(some), isIntruded), s.clock.Believed(), s.heldChartKeys)
		}
		if err := s.announce(change); err != nil {
			return err
		}
	}
	return nil
}
