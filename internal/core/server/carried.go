package server

import (
	"time"

	"lifeboat/internal/core/holders"
	"lifeboat/internal/core/replication"
	"lifeboat/internal/core/review"
	"lifeboat/internal/core/transfer"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

// This file takes in the writes that phones have carried for each other. Package holders decides whom to ask.

// A holder may take this long to compress its answer.
const bundlingTakes = 2 * time.Second

// tendHolders works out what holders owe, and releases them from what is safe. Releases and lists of hubs wait for a rebuild.
func (s *Server) tendHolders() {
	outboxComing := func(author event.PhoneID) bool {
		h := s.clients.Device(author)
		return h != nil && h.Session != nil && s.writes.outboxes.Awaited(h.Session)
	}
	if s.writes.holders.Review(s.rebuild.filler.Busy(), outboxComing) {
		for _, c := range s.writes.outboxes.Listed() {
			s.skipCarried(c)
		}
		if s.writes.holders.Any() {
			s.air.transfers.Wake()
		}
	}
	if s.wasWorking {
		return
	}
	// A rejection that is not yet safe may die with this server. No archive has what waits for review, and a phone erases
	// nothing at a mission's close that the archive lacks.
	reviewKeepsLeavers := func() bool {
		if s.roster.Closed() {
			return len(s.rebuild.review.Waiting()) > 0
		}
		pending, _ := s.Unsettled()
		return len(pending) > 0
	}
	for _, release := range s.writes.holders.Releases(s.awaitForHolders, reviewKeepsLeavers) {
		s.send(release.To, &wire.DropCarried{IDs: release.IDs, Times: release.Times})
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

// askHolders does not wait for room on the air. A holder sends only one packet until it is asked for the rest, and it can
// compress its answer while others are sending theirs.
func (s *Server) askHolders() {
	if !s.writes.holders.Any() || s.terms.Open() == 0 {
		return
	}
	turn := s.outboxTurn()
	for ask := s.writes.holders.Next(turn); ask != nil; ask = s.writes.holders.Next(turn) {
		u := &upload{Upload: transfer.Upload{Work: bundlingTakes, Awaited: ask.Awaited}, session: ask.From, carried: ask}
		first, _ := s.startUpload(u, transfer.Outboxes)
		s.sendNow(ask.From, &wire.AskCarried{Read: first, IDs: ask.IDs})
	}
}

// openCarried has a holder's answer checked off the server's thread. One that was spoiled on the way counts as empty.
func (s *Server) openCarried(ask *holders.Ask, answer wire.Message) {
	carried, ok := answer.(*wire.Carried)
	if !ok {
		carried = &wire.Carried{}
	}
	keys := s.keysFor(ask.IDs)
	start(s, func() holders.Delivery { return ask.Open(carried, keys) })
}

// keysFor has no key for an author that was never enrolled.
func (s *Server) keysFor(ids stretch.Ranges) holders.Keys {
	keys := holders.Keys{Site: s.cfg.Identity.Site, Authors: map[event.PhoneID]trust.Key{}, Handover: s.carriedKeys()}
	for _, r := range ids {
		if member, ok := s.roster.EverEnrolled(r.Phone); ok {
			keys.Authors[r.Phone] = member.Key
		}
	}
	return keys
}

// unlockCarried lets a fenced holder read what it has locked. If its role lets it read, it could ask for the same records anyway.
func (s *Server) unlockCarried(c *session, locks []stretch.SealedKey) {
	if !c.Client.Member.Role.Reads() {
		return
	}
	var m wire.Unlock
	for _, sealed := range locks {
		if key, ok := sealed.Open(s.carriedKeys()...); ok {
			m.Keys = append(m.Keys, key)
		}
	}
	if len(m.Keys) > 0 {
		s.sendNow(c, &m)
	}
}

// stampDeliveries takes what holders have brought, as fast as they can convert it.
func (s *Server) stampDeliveries() {
	for !s.writes.replicator.ConvertingBehind() {
		d, ok := s.writes.holders.NextDelivery()
		if !ok {
			return
		}
		s.stampDelivery(d)
		s.Commit() // so that it counts among the unnamed
		for _, r := range d.Ask.IDs {
			if h := s.clients.Device(r.Phone); h != nil && h.Session != nil {
				s.skipCarried(h.Session)
			}
		}
		s.air.transfers.Wake()
	}
}

func (s *Server) stampDelivery(d holders.Delivery) {
	var stamped stretch.Lots
	s.writes.holders.Take(d, func(e event.Event, hasRival bool) holders.Outcome {
		outcome := s.takeCarried(d.Ask.From.Client.Member, e, hasRival)
		if outcome == holders.Stamped {
			stamped = stamped.With(e.ID, s.writes.sequencer.Last())
		}
		return outcome
	})
	s.writes.replicator.NoteBacklog(stamped.Positions(), s.working)
	s.convert(stamped, nil)
}

// convert has the holders of some newly stamped writes keep their copies of them. The author is nil unless it sent them.
func (s *Server) convert(stamped stretch.Lots, author *session) {
	for _, piece := range s.writes.holders.Pieces(stamped) {
		s.writes.replicator.Convert(piece.At, piece.Holders, author)
	}
	if outline := s.writes.replicator.OutlineJob(); outline != nil {
		s.later(func() func() {
			outline()
			return func() {}
		})
	}
}

func (s *Server) pressure() replication.Pressure {
	return replication.Pressure{
		StaffWaiting: s.writes.outboxes.StaffWaiting(), Owed: s.writes.outboxes.Owed(),
		BacklogComing: s.writes.holders.Asking(), PhonesFull: s.upkeep.accounts.PhonesFull(),
	}
}

// skipCarried spares an author sending the writes that holders have brought, or are about to.
func (s *Server) skipCarried(c *session) {
	if ago, complete := s.writes.outboxes.Skip(c, s.writes.holders.Expect); complete {
		s.tellTaken(c, true)
		s.noteHandedOver(c, ago)
	}
	s.air.transfers.Wake()
}

// tellTaken tells an author which of its writes it need not send, and whether it will be asked for any more.
func (s *Server) tellTaken(c *session, last bool) {
	if lots := s.writes.outboxes.TakeSkipped(c); len(lots) > 0 {
		taken := &wire.Taken{IDs: lots.IDs(), Last: last}
		for _, lot := range lots {
			sum, _ := s.ledger.SumOfTimes(lot.Span()) // if that fails, the phone sends the writes
			taken.Times += sum
		}
		s.sendNow(c, taken)
		s.writes.receipts.OweLots(c, lots)
	}
}

// takeCarried puts a write that its author signed into the history, or holds it for review.
func (s *Server) takeCarried(holder roster.Member, e event.Event, hasRival bool) holders.Outcome {
	if s.terms.Open() != 0 && s.writes.sequencer.NeedsNewTerm(&e) {
		s.renewTerm()
	}
	if s.terms.Open() == 0 {
		return holders.Declined
	}
	differs, err := s.holdIfRival(&e)
	if hasRival { // the other may have the same time, or await review
		differs, err = s.rebuild.review.HoldIfRival(e)
	}
	switch {
	case err != nil:
		return holders.Declined
	case differs:
		return holders.Rival
	}
	stamps := s.history.Provable(e.ID)
	if len(stamps) > 0 && s.ledger.Holds(stamps[0]) {
		return holders.Known
	}
	if s.roster.Doubts(e.ID, holder.Phone) || s.forbidden(e.ID) || len(stamps) > 0 && s.rebuild.filler.Refuted(stamps[0]) {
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
	if author, ok := s.roster.Member(e.ID.Phone); ok && !author.Copied { // or it may be another line's
		s.members.desk.NoteWrite(&author, &e, false)
	}
	at, fillsHole := s.writes.sequencer.PlaceCarried(e)
	if fillsHole {
		s.rebuild.filler.Offer(at, nil, e)
	}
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
	chain, err := s.keysFor(stretch.Ranges{carried.IDs}).Open(carried)
	if err != nil {
		tally.Refused += min(carried.IDs.Len(), stretch.MaxWrites)
	}
	for _, e := range chain.Events {
		outcome := s.takeCarried(holder, e, hasRival)
		s.writes.holders.Note(&e, outcome)
		switch {
		case outcome == holders.Known:
			tally.Known++
		case outcome == holders.ForReview, outcome == holders.Rival:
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
