package server

import (
	"time"

	"lifeboat/internal/core/server/air/transfer"
	"lifeboat/internal/core/server/outage/reclaim"
	"lifeboat/internal/core/server/rebuild/review"
	"lifeboat/internal/core/server/safety/replication"
	"lifeboat/internal/core/server/stamping/arrival"
	"lifeboat/internal/core/server/stamping/blobs"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

// This file takes in the writes that phones have carried for each other. Package reclaim decides whom to ask.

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
		s.wantCarriedBlobs()
		if s.writes.holders.Any() {
			s.air.transfers.Wake()
		}
	}
	if s.wasWorking {
		s.members.hubs.Rebuilding(s.now.Mono)
		return
	}
	// A rejection that is not yet safe may die with this server. No archive has what waits for review, and a phone erases
	// nothing at a mission's close that the archive lacks.
	reviewKeepsLeavers := func() bool {
		if s.roster.Closed() {
			return s.rebuild.review.CountWaiting() > 0
		}
		pending, _ := s.Unsettled()
		return len(pending) > 0
	}
	for _, release := range s.writes.holders.Releases(reclaim.Safety{Unsafe: s.awaitForHolders, Unspread: s.unspread, ReviewKeepsLeavers: reviewKeepsLeavers}) {
		s.send(release.To, &wire.DropCarried{IDs: release.IDs, Spread: release.Spread, Unproved: release.Unproved})
	}
	s.members.hubs.Tend(s.now.Mono, s.send)
}

// awaitForHolders returns those of some positions that are not yet safe, and has them copied until they are. Their authors,
// who would otherwise be waiting for that, may be gone.
func (s *Server) awaitForHolders(set event.Spans) (unsafe event.Spans) {
	unsafe = s.upkeep.shares.MustStay(set)
	if unawaited := unsafe.Minus(s.writes.replicator.Unsafe()); len(unawaited) > 0 && !s.awaitingReports() {
		s.writes.replicator.AwaitOutside(unawaited)
	}
	return unsafe
}

// unspread returns those of some safe positions for which a phone's spread copies are still wanted. They are not once their page is
// thick, or the phone has the entries themselves: as its duty, or in the tail. Nor are they on a phone that is leaving or that
// keeps nothing against a raid, or at a site that keeps no shares or has no room for them. A large body may never be thick, and
// has its own rules for copies.
func (s *Server) unspread(h *client, set event.Spans) event.Spans {
	if !h.Keeps() || s.upkeep.accounts.Strict(h) || s.cfg.NoCustody || s.upkeep.accounts.PhonesFull() {
		return nil
	}
	kept := h.Holdings.Whole.Intersect(h.Duty.Union(event.Spans{s.history.Filling()}))
	return set.Minus(s.upkeep.accounts.Thick()).Minus(kept).Minus(s.roster.Archived()).Minus(s.history.Runs.Apart())
}

// askHolders does not wait for room on the air. A holder sends only one packet until it is asked for the rest, and it can
// compress its answer while others are sending theirs. It does wait for a revoked server's runs, which may have the same writes.
func (s *Server) askHolders() {
	if !s.writes.holders.Any() || s.terms.Open() == 0 || s.rebuild.salvager.Busy() {
		return
	}
	turn := s.outboxTurn()
	for ask := s.writes.holders.Next(turn); ask != nil; ask = s.writes.holders.Next(turn) {
		u := &upload{Upload: transfer.Upload{Work: bundlingTakes, Awaited: ask.Awaited}, session: ask.From, carried: ask}
		first, _ := s.startUpload(u, transfer.Outboxes)
		s.sendNow(ask.From, &wire.AskCarried{Read: first, IDs: ask.IDs, Whole: ask.Whole})
	}
}

// openCarried has a holder's answer checked off the server's thread. One that was spoiled on the way counts as empty.
func (s *Server) openCarried(ask *reclaim.Ask, answer wire.Message) {
	carried, ok := answer.(*wire.Carried)
	if !ok {
		carried = &wire.Carried{}
	}
	keys := s.keysFor(ask.IDs)
	start(s, func() reclaim.Delivery { return ask.Open(carried, keys) })
}

// keysFor has no key for an author that was never enrolled.
func (s *Server) keysFor(ids stretch.Ranges) reclaim.Keys {
	keys := reclaim.Keys{Site: s.cfg.Identity.Site, Authors: map[event.PhoneID]trust.Key{}, Handover: s.carriedKeys()}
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

func (s *Server) stampDelivery(d reclaim.Delivery) {
	if ids := d.Ask.IDs[0]; d.Ask.ForBlob {
		s.writes.blobs.Done(blobs.Want{From: d.Ask.From, ID: ids.At(ids.From)})
	}
	var stamped stretch.Lots
	s.writes.holders.Take(d, func(e event.Event, hasRival bool) reclaim.Outcome {
		outcome := s.takeCarried(d.Ask.From.Client.Member, e, hasRival)
		if outcome == reclaim.Stamped {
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
			sum, _ := s.ledger.SumOfContents(lot.Span()) // if that fails, the phone sends the writes
			taken.Contents += sum
		}
		s.sendNow(c, taken)
		s.writes.receipts.OweLots(c, lots)
	}
}

// takeCarried puts a write that its author signed into the history, or holds it for review. It is thorough as a
// review.Source is.
func (s *Server) takeCarried(holder roster.Member, e event.Event, thorough bool) reclaim.Outcome {
	if s.terms.Open() != 0 && s.writes.sequencer.NeedsNewTerm(&e) {
		s.openTerm()
	}
	if s.terms.Open() == 0 {
		return reclaim.Declined
	}
	from := review.Source{Phone: holder.Phone, Doubted: s.writes.holders.Unwitnessed(holder.Line, e.ID), Refuted: s.refuted(e.ID), Thorough: thorough}
	admitted, err := s.rebuild.review.Admit(&e, from)
	switch {
	case err != nil:
		return reclaim.Declined
	case admitted.Verdict.ForReview() && e.Bare():
		return reclaim.Unjudged
	case admitted.Verdict == arrival.Known:
		return reclaim.Known
	case admitted.Verdict == arrival.Rival:
		return reclaim.Rival
	case admitted.Verdict == arrival.Hold:
		return reclaim.ForReview
	case admitted.Verdict == arrival.Return:
		s.rebuild.reviewDue = 0 // tendQueue seals it
		return reclaim.Filling
	}
	// The author may have met a later term, whose opening its holder has lost. A stamp in this one would come before what it had seen.
	if s.terms.HearOf(e.Seen.All) || s.terms.HearOf(e.Seen.Essential) {
		s.closeTerm()
		return reclaim.Declined
	}
	if author, ok := s.roster.Member(e.ID.Phone); ok && !author.Copied { // or it may be another line's
		s.members.desk.NoteWrite(&author, &e, false)
	}
	s.writes.blobs.NoteSize(&e)
	at, fillsHole := s.writes.sequencer.Place(e)
	if fillsHole {
		s.rebuild.filler.Offer(at, nil, e)
	}
	if admitted.Verdict == arrival.Stamp {
		return reclaim.Stamped
	}
	s.writes.replicator.Await(event.Spans{at.Span()})
	return reclaim.Filling
}

// ReceiveCarried takes a stretch from the file of the phone with a key, and adds to the tally.
func (s *Server) ReceiveCarried(key trust.Key, carried stretch.Stretch, tally *ReceivedWrites) error {
	holder, err := s.sender(key)
	if err != nil {
		return err
	}
	chain, err := s.keysFor(stretch.Ranges{carried.IDs}).Open(carried)
	if err != nil {
		tally.Refused += min(carried.IDs.Len(), stretch.MaxWrites)
	}
	for _, e := range chain.Events {
		outcome := s.takeCarried(holder, e, true)
		s.writes.holders.Note(&e, outcome)
		switch {
		case outcome == reclaim.Known:
			tally.Known++
		case outcome == reclaim.ForReview, outcome == reclaim.Rival:
			tally.ForReview++
		case outcome != reclaim.Declined:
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
