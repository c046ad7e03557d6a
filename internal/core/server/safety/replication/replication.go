// Package replication gets each new entry on to enough phones, and tells its author how far it has got.
//
// An entry is replicated twice over. It is *named* once three phones have its index, which says whose write it is and
// which charts it touches. It is *safe* once three phones keep it whole. The phones that are sent these are *keepers*.
//
// A Replicator decides which keepers are sent what, and counts what they confirm. Receipts decide when an author is
// told that its write is stamped, and that it is safe. A Recopier makes copies again when phones have left or lost them.
//
// The invariants:
//  1. A phone is shown a position only with the index of every earlier entry of that term that is not named, unless it
//     has been given that already. So if the server dies, any hole below a position that some phone knows of can be
//     named, and the next server can say which charts it may touch. A phone keeps that index, however full it is, until
//     it is told that the entry is anchored.
//  2. An entry is safe only when three phones that count have confirmed it, or its shares are thick. Copies that are on
//     their way stop more from being sent, but never make an entry safe.
//  3. No keeper is waited for long. One that is late with its oldest batch is passed over until it has caught up,
//     and another is sent the same.
//  4. A backlog never holds up a live write. Its copies go in a lower lane, a page at a time.
//  5. A phone is offered no more than it says it has room for, and one that declines is left alone for a while.
//     Otherwise a full site would fill its channel with copies that none can keep.
//  6. An entry's three keepers are in two wards or more, unless no phone of a second ward is in reach, has room and keeps up.
//     It is then given a fourth, as soon as one is.
//
// # Limits
//
// These bound promises 1 and 5 in docs/internals/promises.md.
//
//   - All three keepers can be in one ward if no phone of another is in reach, has room and is fast, or if those that are tried
//     stay silent for about a second. A phone with no ward counts as in any.
//   - After a server's start, a large body gets a keeper in a second ward once its three keepers have reported, or at a sync.
//   - What a rebuild recovered of an incomplete page is copied to three phones only where they have room, up to 16,384
//     stretches each.
//   - Where each disk sync takes 50 ms or more, one write in 100 takes over a second to be safe.
package replication

import (
	"slices"
	"time"

	"lifeboat/internal/core/server/air/delivery"
	"lifeboat/internal/core/server/air/transfer"
	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/known/history"
	"lifeboat/internal/core/server/known/sitetime"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// A Replicator is the new entries that are not yet named or safe, and what each keeper has been sent of them.
type Replicator struct {
	clock     *sitetime.Clock
	history   *history.History
	clients   *clients.Table
	lanes     *delivery.Lanes
	sealer    *delivery.Sealer
	transfers *transfer.Scheduler

	keepers clients.Notes[*clients.Session, keeper]
	cutOff  clients.Notes[*clients.Client, event.Spans] // copies that an earlier connection left unconfirmed
	wereCut shortlist                                   // the phones that have ever had any of those
	naming  naming
	inPlace

	confirmations confirmations
	peak          peak
	widespread    widespread
	oneWard       oneWard

	unsafe  event.Spans // writes that somebody is waiting to hear are safe
	resent  event.Spans // those of them that were here already when they were sent again, and so may have been safe before
	backlog event.Spans // those of them that came in bulk; their copies give way to everything that is more urgent
	adrift  event.Spans // new entries that are not yet anchored
	// stampedHere is all that has been committed since the server started, and anchoredEarlier what it knows to be anchored of the rest.
	stampedHere, anchoredEarlier event.Spans
	unmirrored                   event.Spans // new entries that mirrors have yet to be sent
	mirrorsLack                  bool        // the server has gained something that they will not be sent, since they were last called

	indexHolders shortlist // of the unnamed entries
	copiers      shortlist // of the unsafe ones
	liveCopiers  shortlist // of the unsafe ones that are not in the backlog

	liveCount     count
	backlogCount  count
	copied        time.Duration // when the last round of copies was
	backlogSpread time.Duration // and the last that took in the backlog
}

// A keeper is what one session has been sent in this term, and has not confirmed.
type keeper struct {
	named    event.Spans  // indexes
	promised event.Spans  // copies of unsafe entries
	recopies event.Spans  // copies that replace lost ones
	remnants []event.Span // the pages whose remnants it has been sent
	batches  []batch      // the indexes and the copies of unsafe entries, by when they were sent

	toldAnchored event.Spans // by its syncs
	syncing      event.Spans // the open term, as it was when the phone last asked for one
	called       bool        // a mirror has been told to sync, and has yet to ask

	rest      time.Duration // how long it was left alone when it last declined a copy
	fullUntil time.Duration // when that ends
}

// New makes a replicator with nothing to copy.
func New(clock *sitetime.Clock, h *history.History, table *clients.Table, lanes *delivery.Lanes, sealer *delivery.Sealer, transfers *transfer.Scheduler) *Replicator {
	r := &Replicator{clock: clock, history: h, clients: table, lanes: lanes, sealer: sealer, transfers: transfers}
	r.naming.sentIndexes = delivery.Sources{}
	return r
}

func (r *Replicator) now() time.Duration { return r.clock.Now.Mono }

// Unsafe is the writes that somebody is waiting to hear are safe.
func (r *Replicator) Unsafe() event.Spans { return r.unsafe }

// NeverSafe is the unsafe writes that are getting their first copies, or whose authors still have them.
func (r *Replicator) NeverSafe() event.Spans { return r.unsafe.Minus(r.resent) }

// Backlog is the unsafe writes that came in bulk.
func (r *Replicator) Backlog() event.Spans { return r.backlog }

// Promised is the unsafe entries that are on their way to a keeper.
func (r *Replicator) Promised(c *clients.Session) event.Spans { return r.keepers.Of(c).promised }

// Unnamed is the entries whose index too few phones have.
func (r *Replicator) Unnamed() event.Spans { return r.naming.unnamed }

// Committed takes entries that this server has just stamped and stored.
func (r *Replicator) Committed(stamped event.Spans) {
	r.unsafe = r.unsafe.Union(stamped)
	r.adrift = r.adrift.Union(stamped)
	r.stampedHere = r.stampedHere.Union(stamped)
	r.unmirrored = r.unmirrored.Union(stamped)
	r.naming.unnamed = r.naming.unnamed.Union(stamped)
}

// Await notes that somebody is waiting to hear that some entries are safe, whichever server stamped them.
func (r *Replicator) Await(set event.Spans) {
	r.unsafe = r.unsafe.Union(set)
	r.Recount()
}

// AwaitOutside is Await for entries that came from no phone's outbox. Call it before they fill any holes. Those that
// the server had already may be safe on phones that are away.
func (r *Replicator) AwaitOutside(set event.Spans) {
	r.resent = r.resent.Union(r.history.Ledger.Held(set.Intersect(r.history.Extent).Minus(r.unsafe)))
	r.Await(set)
}

// Reported notes that a client has said what it holds.
func (r *Replicator) Reported(h *clients.Client) {
	r.involve(h)
	r.Recount()
	r.oneWard.atRest = false
}

// Reset forgets what a session was sent, at the end of its connection or of the term.
func (r *Replicator) Reset(c *clients.Session) {
	r.noteCutOff(c)
	r.keepers.Reset(c)
}

// Resting reports whether a session has lately declined a copy, and is to be offered no more just now.
func (r *Replicator) Resting(c *clients.Session) bool { return r.now() < r.keepers.Of(c).fullUntil }

// Acknowledged takes a client's word on the runs that it was sent.
func (r *Replicator) Acknowledged(c *clients.Session, ack *wire.Ack) {
	r.Reported(c.Client)
	for _, held := range ack.Runs {
		if len(held.Span) <= run.MaxApart+1 && len(held.Span.Minus(r.history.Ledger.Known())) == 0 {
			r.noteHeld(c, held)
		}
	}
	if ack.Free != nil {
		c.Client.Space.NoteFree(*ack.Free, ack.Declined)
	}
	if ack.Declined {
		r.noteDeclined(c)
	}
	c.Awaited = r.now()
}

func (r *Replicator) noteHeld(c *clients.Session, held wire.Held) {
	h := c.Client
	k := r.keepers.Of(c)
	for _, span := range held.Span {
		h.Holdings = h.Holdings.With(span, held.Parts)
	}
	if held.Kept {
		k.rest = 0
		r.confirmCopies(c, held.Span)
		h.Duty = h.Duty.Union(held.Span.Minus(c.Released))
		h.Unconfirmed = h.Unconfirmed.Minus(held.Span)
	}
	if held.Kept || h.Mirror != nil && held.Parts.Has(run.Whole) {
		k.promised = k.promised.Minus(held.Span)
	}
}

func (r *Replicator) noteDeclined(c *clients.Session) {
	k := r.keepers.Of(c)
	if !r.Resting(c) {
		k.rest = min(max(2*k.rest, minRest), maxRest)
	}
	k.fullUntil = r.now() + k.rest
	k.promised = nil
	k.batches = slices.DeleteFunc(k.batches, func(b batch) bool { return b.lane != delivery.Prompt })
	r.cutOff.Reset(c.Client)
	r.lanes.Cancel(c, delivery.Express) // they are offered afresh after its rest, and would pile up
}
