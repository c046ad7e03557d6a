package server

import (
	"slices"
	"time"

	"lifeboat/internal/core/holders"
	"lifeboat/internal/core/outboxes"
	"lifeboat/internal/core/review"
	"lifeboat/internal/core/transfer"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

// This file takes in the writes that phones have carried for each other. Package holders decides whom to ask.

// tendHolders works out what holders owe, and releases them from what is safe. Releases and lists of hubs wait for a rebuild.
func (s *Server) tendHolders() {
	outboxComing := func(author event.PhoneID) bool {
		h := s.clients.Device(author)
		return h != nil && h.Session != nil && s.writes.outboxes.Awaited(h.Session)
	}
	if s.writes.holders.Review(s.rebuild.filler.Busy(), outboxComing) {
		s.air.transfers.Wake()
	}
	if s.wasWorking {
		return
	}
	// No archive has what waits for review, and a phone erases nothing at a mission's close that the archive lacks.
	reviewKeepsLeavers := func() bool { return s.roster.Closed() && len(s.rebuild.review.Waiting()) > 0 }
	for _, release := range s.writes.holders.Releases(s.awaitForHolders, reviewKeepsLeavers) {
		s.send(release.To, &wire.DropCarried{IDs: release.IDs})
	}
	s.members.hubs.Tend(s.now.Mono, s.send)
}

// awaitForHolders returns those of some positions that are not yet safe, and has them copied until they are. Their authors,
// who would otherwise be waiting for that, may be gone.
func (s *Server) awaitForHolders(set event.Spans) (unsafe event.Spans) {
	unsafe = s.Unsafe(set.Minus(s.roster.Archived()))
	if unawaited := unsafe.Minus(s.writes.replicator.Unsafe()); len(unawaited) > 0 && !s.awaitingReports() {
		s.writes.replicator.AwaitOutside(unawaited)
	}
	return unsafe
}

// askHolder uses a turn to ask for carried writes, and returns the airtime of the request. That is zero if none is due.
func (s *Server) askHolder(turn outboxes.Turn) time.Duration {
	if turn.Kind != transfer.Outboxes || s.terms.Open() == 0 {
		return 0
	}
	ask := s.writes.holders.Next(turn)
	if ask == nil {
		return 0
	}
	first, airtime := s.startUpload(&upload{session: ask.From, carried: ask}, turn.Kind)
	s.sendNow(ask.From, &wire.AskCarried{Read: first, IDs: ask.IDs})
	return airtime
}

// openCarried has a holder's answer checked off the server's thread. One that was spoiled on the way counts as empty.
func (s *Server) openCarried(ask *holders.Ask, answer wire.Message) {
	carried, ok := answer.(*wire.Carried)
	if !ok {
		carried = &wire.Carried{}
	}
	keys := s.keysFor(ask.Author())
	start(s, func() holders.Delivery { return ask.Open(carried, keys) })
}

// keysFor has no author's key if the phone was never enrolled, and then opens nothing.
func (s *Server) keysFor(author event.PhoneID) holders.Keys {
	keys := holders.Keys{Site: s.cfg.Identity.Site, Handover: s.cfg.HandoverKey}
	if member, ok := s.everEnrolled(author); ok {
		keys.Author = &member.Key
	}
	return keys
}

func (s *Server) onDelivery(d holders.Delivery) {
	before := slices.Clone(s.writes.sequencer.Uncommitted())
	s.writes.holders.Take(d, func(e event.Event, hasRival bool) holders.Outcome {
		return s.takeCarried(d.Ask.From.Client.Member, e, hasRival)
	})
	s.writes.replicator.NoteBacklog(s.writes.sequencer.Uncommitted().Minus(before), s.working)
	s.air.transfers.Wake()
}

// takeCarried puts a write that its author signed into the history, or holds it for review.
func (s *Server) takeCarried(holder roster.Member, e event.Event, hasRival bool) holders.Outcome {
	if s.terms.Open() != 0 && s.writes.sequencer.NeedsNewTerm(&e) {
		s.renewTerm()
	}
	if s.terms.Open() == 0 {
		return holders.Declined
	}
	if hasRival {
		switch differs, err := s.rebuild.review.HoldIfRival(e); {
		case err != nil:
			return holders.Declined
		case differs:
			return holders.Known
		}
	}
	stamps := s.history.Provable(e.ID)
	if len(stamps) > 0 && s.ledger.Holds(stamps[0]) {
		return holders.Known
	}
	// A thief can sign anything with a stolen phone. What it was known to have written before is believed, unless another
	// stolen phone brings it.
	author, _ := s.everEnrolled(e.ID.Phone)
	doubted := author.Revoked && (holder.Revoked || !author.Written.Has(e.ID))
	if doubted || len(stamps) > 0 && s.rebuild.filler.Refuted(stamps[0]) {
		if s.rebuild.review.Hold(&e); !s.rebuild.review.Has(e.ID) {
			return holders.Declined
		}
		return holders.ForReview
	}
	// The author may have met a later term, whose opening its holder has lost. A stamp in this one would come before what it had seen.
	if s.terms.HearOf(e.Seen.All) || s.terms.HearOf(e.Seen.Essential) {
		s.closeTerm()
		return holders.Declined
	}
	at := s.place(e)
	if len(stamps) == 0 {
		return holders.Stamped
	}
	s.writes.replicator.Await(event.Spans{at.Span()})
	return holders.Filling
}

// ReceiveCarried takes a stretch from the file of the phone with a key, and adds to the tally.
func (s *Server) ReceiveCarried(key trust.Key, carried stretch.Stretch, hasRival bool, tally *ReceivedWrites) error {
	holder, err := s.sender(key)
	if err != nil {
		return err
	}
	chain, err := s.keysFor(carried.IDs.Phone).Open(carried)
	if err != nil {
		tally.Refused += min(carried.IDs.Len(), stretch.MaxWrites)
	}
	for _, e := range chain.Events {
		outcome := s.takeCarried(holder, e, hasRival)
		s.writes.holders.Note(&e, outcome)
		switch {
		case outcome == holders.Known:
			tally.Known++
		case outcome == holders.ForReview:
			tally.ForReview++
		case outcome != holders.Declined:
			tally.New++
		case s.terms.Open() == 0:
			return ErrNotStamping
		default:
			return review.ErrFull
		}
	}
	return nil
}

// writtenBy names the writes that a phone is known to have made, and that might yet be known only from their holders.
func (s *Server) writtenBy(phone event.PhoneID) stretch.Ranges {
	const mostRanges = 256
	ids := s.writes.holders.CarriedOf(phone)
	for _, id := range s.ledger.FirstStampedIn(phone, s.writes.replicator.Unsafe()) {
		ids.Add(id)
	}
	return ids[:min(len(ids), mostRanges)]
}
