package server

import (
	"errors"
	"time"

	"lifeboat/internal/core/server/operator/admission"
	"lifeboat/internal/core/server/rebuild/review"
	"lifeboat/internal/core/server/safety/replication"
	"lifeboat/internal/core/server/stamping/sequencer"
	"lifeboat/internal/format/restricted"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// A KeyClash is different writes under one idempotency key.
type KeyClash = sequencer.KeyClash

// ErrKeyReused is returned for an idempotency key that was first used with a different write.
var ErrKeyReused = sequencer.ErrKeyReused

func (s *Server) onSubmit(c *session, m *wire.Submit, asked bool) error {
	if err := s.writes.intake.Add(c, m, asked); err != nil {
		return admission.Refusal(err.Error())
	}
	s.takeBatches(c)
	return nil
}

func (s *Server) unpackBatches() {
	for _, job := range s.writes.intake.Jobs(s.cfg.Workers) {
		start(s, job)
	}
}

// takeBatches stamps those of a session's batches that are ready.
func (s *Server) takeBatches(c *session) {
	for b := s.writes.intake.Next(c); b != nil; b = s.writes.intake.Next(c) {
		switch {
		case b.Err != nil:
			s.drop(c)
			return
		case c.Client.Member.Revoked || c.NoRoom:
			if s.takeUnreceipted(b) != nil { // it would take the next request as proof that all of this batch was taken
				s.drop(c)
				return
			}
		case !s.stampBatch(b):
			return
		}
		s.wantBlobs(b)
		if !b.Asked {
			continue
		}
		if ago, complete := s.writes.outboxes.Took(c, b.Events, b.More); complete && !c.NoRoom {
			s.noteHandedOver(c, ago)
		}
		s.skipCarried(c)
	}
}

// takeUnreceipted takes a batch from a phone that is in no term. It fails if the phone must send the batch again.
func (s *Server) takeUnreceipted(b *sequencer.Batch) error {
	sender := &b.From.Client.Member
	if sender.Revoked {
		return s.screenBatch(b)
	}
	err := s.ReceiveWrites(sender.Key, b.Events, &ReceivedWrites{})
	if errors.Is(err, ErrNotStamping) || errors.Is(err, review.ErrFull) { // each ends with a new term, in which the phone starts again
		return nil
	}
	return err
}

// noteHandedOver follows the last of the writes that a phone declared some time ago.
func (s *Server) noteHandedOver(c *session, ago time.Duration) {
	s.roll.NoteCurrent(c, ago)
	s.writes.receipts.HandedOver(c)
}

// stampBatch reports whether the term and the session lasted to the end of the batch. If not, the phone sends the rest again.
func (s *Server) stampBatch(b *sequencer.Batch) bool {
	if s.screenBatch(b) != nil {
		s.drop(b.From)
		return false
	}
	for i := range b.Events {
		s.members.desk.NoteWrite(&b.From.Client.Member, &b.Events[i], !b.Asked)
	}
	b.MadeSince = s.roll.EmptyAt(b.From.Client)
	stamped := s.writes.sequencer.StampBatch(b, s.terms.SinceRoster())
	for _, refused := range stamped.Refused {
		s.send(b.From, refused)
	}
	for i := range stamped.Fills {
		s.rebuild.filler.Offer(stamped.Fills[i].Position, b.From, stamped.Fills[i].Event)
	}
	if stamped.Cut {
		s.openTerm()
		return false
	}
	s.writes.replicator.NoteBacklog(stamped.Waited, s.working)
	if len(b.Events) > replication.LiveWrites {
		s.convert(stamped.Lots.Among(stamped.Fresh), b.From)
	}
	if b.From.Client.Member.Role.Reads() {
		s.writes.receipts.Owe(b.From, stamped.Placed, stamped.Fresh)
	} else if len(stamped.Lots) > 0 { // it could not read the index in an ordinary receipt
		s.writes.receipts.OweLots(b.From, stamped.Lots)
	}
	return true
}

// place stamps an event that came from no session, unless it has a position already.
func (s *Server) place(e event.Event) event.Position {
	at, fillsHole := s.writes.sequencer.Place(e)
	if fillsHole {
		s.rebuild.filler.Offer(at, nil, e)
	}
	return at
}

// Commit seals and stores what has been stamped since the last one, and hands that on to be copied and made into pages.
// Drain does so too. A host that reads between two Drains calls this first, or what it reads may not add up.
func (s *Server) Commit() {
	if len(s.writes.sequencer.Uncommitted()) == 0 {
		return
	}
	committed := s.writes.sequencer.Commit(s.air.sealer.Signer())
	for piece := range committed.ByPage() {
		if piece.To == piece.Page().To {
			s.upkeep.compactor.Closed(piece.Page())
		}
	}
	s.writes.replicator.Committed(committed)
}

// Submit records a write that no phone authored. The same key and write always give the same event, on any server.
func (s *Server) Submit(key string, w event.Write) (event.ID, error) {
	return s.SubmitAs(event.Hash{}, key, w)
}

// SubmitAs is Submit for the holder of a token, if one is given. The write is flagged if the token proves to have been revoked.
func (s *Server) SubmitAs(token event.Hash, key string, w event.Write) (event.ID, error) {
	if err := w.Check(); err != nil {
		return event.ID{}, err
	}
	if restricted.Is(w.Kind) && s.terms.Open() != 0 {
		var err error
		if w, err = s.encryptNote(key, w); err != nil {
			return event.ID{}, err
		}
	}
	e := sequencer.KeyedEvent(key, w)
	if token != (event.Hash{}) {
		e.Fields = e.Fields.WithCaller(event.Caller{KeyCheck: e.Caller().KeyCheck, Token: event.TagOf(token)})
	}
	if s.terms.Open() == 0 {
		return e.ID, ErrNotStamping
	}
	if err := s.writes.sequencer.CheckKey(&e); err != nil {
		return e.ID, err
	}
	if err := s.recordSignIn(token); err != nil {
		return e.ID, err
	}
	e.Time = s.clock.Believed()
	if s.terms.MayBeReplaced() || s.writes.sequencer.NeedsNewTerm(&e) {
		s.openTerm()
	}
	e.Seen = s.writes.sequencer.Reached()
	s.markIfNothingLacked(&e)
	at := s.place(e)
	s.Commit()
	s.relay.NoteOutside(&e, at)
	s.writes.replicator.NoteOutside(at, e.Body)
	s.writes.replicator.AwaitOutside(event.Spans{at.Span()})
	return e.ID, nil
}

// WriteState says how far an event has got, and how many phones keep it: as copies, and as shares too if those
// alone make it safe. The state is empty if the server lacks it.
func (s *Server) WriteState(id event.ID) (state event.State, at event.Position, copies int) {
	stamps := s.history.Provable(id)
	if len(stamps) == 0 || !s.ledger.Holds(stamps[0]) {
		return "", at, 0
	}
	at = stamps[0]
	position := event.Spans{at.Span()}
	coded := len(s.upkeep.accounts.SafeInShares(position)) > 0
	for _, h := range s.clients.All {
		if len(s.clients.Kept(h, position)) > 0 || coded && h.Keeps() && h.Shares.Overlaps(at.Span()) {
			copies++
		}
	}
	if copies >= event.SafeCopies {
		return event.Safe, at, copies
	}
	return event.Stamped, at, copies
}
